// A follower stores what its leader sends, and watches it. Doubt is cheap: it costs a probe. A takeover needs
// a quorum of replicas that have each given up.
#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// An endorsement is repeated for as long as it holds.
Duration life_of(const pb::Doubt& endorsement) { return 3 * retry_after(endorsement.backoff_ms() * 1ms); }

// A leader's failure makes its followers give up together. When a cut heals, those that were beyond it gave
// up long ago, and its backlog may make one more do so for a moment. So the two kinds make no quorum
// together.
bool are_alike(const pb::Doubt& one, const pb::Doubt& other) {
  return !one.has_sudden() || !other.has_sudden() || one.sudden() == other.sudden();
}

// Of two that may stand, the lower does. Among disks in doubt that is the newest, whatever the preference.
auto precedence(const Sender& sender, const pb::Doubt& doubt) {
  const bool recovering = sender.recovery != Recovery::kRecovered;
  const Version version = recovering ? read(doubt.version()) : Version{};
  return std::tuple(sender.fitness, recovering, ~raw(version.epoch), ~version.sequence, ~version.round,
                    doubt.rank(), sender.node);
}

}  // namespace

Following& Replica::follow(NodeId leader, Epoch epoch) {
  if (epoch > leader_epoch_) {
    tolerance_.leader_changed(context_.now);
    leader_since_ = context_.now;
  }
  leader_ = leader;
  leader_epoch_ = epoch;
  leader_spoke_ = context_.now;
  return role_.emplace<Following>(Following{.wake_at = context_.now + kSilence});
}

void Replica::lose_leader(Duration stand_delay) {
  leader_.reset();
  role_ = Following{.given_up = true,
                    .given_up_at = context_.now,
                    .stand_after = context_.now + stand_delay,
                    .wake_at = context_.now};
}

void Replica::hear_leader(NodeId leader, const pb::Alive& alive) {
  const Epoch epoch{alive.epoch()};
  if (epoch < promise_ || std::holds_alternative<Out>(role_)) return;
  // One that lost its quorum before its first commit answers for ever, and serves nobody.
  const bool has_committed = !alive.slow() || alive.has_slow_by_ms();
  // A leader that sleeps would not miss this follower before its next call.
  if (has_committed) leader_heard_ = context_.now + (alive.pace() == pb::PACE_IDLE ? kPulse : 0s);
  if (alive.stalled() || alive.has_slow_by_ms()) context_.pace.commits_are_slow(context_.now);
  auto* following = std::get_if<Following>(&role_);
  if (!alive.stalled()) {
    if (alive.has_slow_by_ms()) {
      unrest_.slowed(alive.slow_by_ms() * 1ms, context_.now);
    } else {
      unrest_.served(alive.slow(), context_.now);
    }
    standby_ = alive.pace() == pb::PACE_STANDBY;
    Duration silence = kSilence;
    if (alive.pace() != pb::PACE_ACTIVE) silence += kPulse + (standby_ ? kStandbyInterval : 0s);
    follow(leader, epoch) = {.heard_at = context_.now, .wake_at = context_.now + silence + forbearance()};
    return;
  }
  if (!following || !leader_ || epoch > leader_epoch_) following = &follow(leader, epoch);
  if (leader_ != leader || context_.disk.failure()) return;

  // A stalled leader is worth deposing only for a disk that would do better, so this one is tried first.
  following->wake_at = std::min(following->wake_at, context_.now + kSilence);
  if (!std::exchange(following->tested_disk, true)) store();
  if (context_.disk.is_slow(context_.now)) {
    *following = {.tested_disk = true, .wake_at = context_.now + kSilence};
  } else if (!is_synced()) {
    following->probes = std::min(following->probes, 1);
    following->given_up = false;
  }
}

void Replica::on_append(NodeId from, const pb::Append& append) {
  const Epoch epoch{append.alive().epoch()};
  if (epoch < promise_) return refuse(from, epoch);
  granted_.reset();
  note_question(from, append.far());
  hear_leader(from, append.alive());
  stand_backoff_ = {};
  // The region is served again, so a vouch that still waits would only let a later cut fork it.
  if (!append.alive().stalled() && read(append.committed().version()).epoch == epoch) vouching_.reset();

  pb::Message reply;
  pb::Ack& ack = *reply.mutable_ack();
  ack.set_epoch(raw(epoch));
  ack.set_serial(append.serial());
  ack.set_beat(append.beat());
  if (const pb::Message* offer = download_.offer_of(from)) {
    ack.set_downloading(offer->append().alive().epoch() == raw(epoch) &&
                        offer->append().serial() == append.serial());
    if (ack.downloading()) {
      download_.let_wait(from, append.can_wait());
      return send(from, std::move(reply));
    }
  }
  download_.drop_offers();
  const Loss loss = context_.disk.failure() ? Loss::kNone : accept(append);
  ack.set_knows_lost_commit(loss == Loss::kAlarming);
  if (has_copy_ && loss == Loss::kNone) write(copy_.version(), *ack.mutable_version());
  send_once_synced(from, std::move(reply));
}

// Returns what the leader lacks, while this replica keeps its copy for that. It does until the leader owns to
// the loss, and sends its whole state.
Loss Replica::accept(const pb::Append& append) {
  const pb::Patch& patch = append.patch();
  if (const Loss loss = loss_under(patch.lineage()); loss != Loss::kNone) {
    const Changes whole = patch.has_base() ? Changes{} : unpack_changes(patch.changes()).value_or(Changes{});
    const bool is_owned = loss == Loss::kForgiven || contains(whole, Key{Table::kLoss}, &Change::key);
    if (patch.has_base() || !is_owned) return loss;
    give_up_copy(loss, whole);
    committed_.Clear();
  }
  if (is_leaving()) role_ = Out{};
  const bool is_heartbeat = version() == read(patch.version());
  if (!adopt(patch)) return Loss::kNone;
  if (version_in(append.committed()) > version_in(committed_)) committed_ = append.committed();
  if (is_heartbeat || append.confirms()) store_commit();
  if (append.has_admits() && append.admits() == life_ && recovery_ != Recovery::kRecovered) {
    note(fmt::format("recovered, at epoch {} and sequence {}", raw(copy_.version().epoch),
                     copy_.version().sequence));
    if (std::exchange(recovery_, Recovery::kRecovered) == Recovery::kBlank) store();
  }
  return Loss::kNone;
}

bool Replica::is_active_follower() const {
  const bool follows = std::holds_alternative<Following>(role_) || std::holds_alternative<Standing>(role_);
  return follows && recovery_ == Recovery::kRecovered && !standby_ && !context_.disk.failure();
}

bool Replica::is_stranded(Instant now) const {
  if (const auto* leading = std::get_if<Leading>(&role_))
    return !leading->last_commit_started && leading->pending && now - leading->pending->started >= kStranded;
  const auto* following = std::get_if<Following>(&role_);
  // The last two show that it has since heard only one that has yet to commit.
  return (following ? following->given_up || following->tested_disk || following->heard_at > leader_heard_
                    : std::holds_alternative<Standing>(role_)) &&
         now - leader_heard_ >= kStranded;
}

// How much longer a leader may be silent before it is probed. One doubt draws dozens of messages.
Duration Replica::forbearance() const { return std::min(unrest_.backoff(context_.now), kMostForbearance); }

void Replica::suspect_leader(int unanswered) {
  auto* following = std::get_if<Following>(&role_);
  if (!following || following->given_up) return;
  if (following->heard_at && context_.now - *following->heard_at < forbearance()) return;
  const auto silent_for =
      following->heard_at ? (context_.now - *following->heard_at) / kProbeInterval : kMostProbes;
  if (silent_for == 0) return;
  if (following->probes == 0) probe(*following, false);
  following->probes = std::max<int>(following->probes, 1 + std::min<int>(unanswered, silent_for));
}

void Replica::link_lost(NodeId peer) {
  if (contains(preferred_, peer)) failed_links_.insert(peer);
  download_.drop_offer(peer);
  if (auto* following = std::get_if<Following>(&role_);
      following && leader_ == peer && !following->given_up) {
    following->given_up = true;
    following->given_up_at = context_.now;
    probe(*following, true);
  } else if (auto* leading = std::get_if<Leading>(&role_)) {
    // Asking it afresh shows whether it is there. Meanwhile a standby takes its place.
    const auto lost = std::ranges::find(leading->peers, peer, &Peer::node);
    if (lost == leading->peers.end()) return;
    lost->slowest_transfer = {};
    if (lost->asked_at) return;
    lost->late_until = context_.now + kLateMemory;
    ask(*leading, *lost, false);
  }
}

void Replica::on_doubt(Following& following, const Sender& sender, const pb::Doubt& doubt) {
  if (leader_ == sender.node) lose_leader();  // This keeps the role, so `following` stays valid.
  bool is_news = false;
  if (doubt.given_up()) {
    is_news = !following.endorsements.contains(sender.node);
    following.endorsements[sender.node] = {sender, doubt, context_.now};
  } else {
    following.endorsements.erase(sender.node);
  }
  if (following.given_up) {
    if (is_news) send_doubt(sender.node, following);
    return consider_standing(following);
  }
  // One that has restarted or was cut off knows less of the leader than one that has just heard it.
  if (doubt.has_sudden() && !doubt.sudden() && context_.now - leader_spoke_ < kSilence) return;
  // The sender's first probe went to the leader alone, and counts here too. It has told the others itself.
  const bool was_calm = following.probes == 0;
  suspect_leader();
  if (was_calm && following.probes == 1) ++following.probes;
  following.told_others = following.probes > 0;
}

// Probes are counted, not timed. A pause of this node, however long, then counts as one, and the answers that
// wait for it are read before it gives up.
void Replica::probe(Following& following, bool tell_others) {
  if (downloads_from_leader()) {
    following = {.heard_at = following.heard_at,
                 .tested_disk = following.tested_disk,
                 .wake_at = context_.now + kRetry};
    return;
  }
  if (!following.given_up) {
    if (following.probes == 0 && leader_) tolerance_.probed(*leader_, context_.now);
    following.given_up = following.ran_out_of_probes = following.probes++ >= tolerance_.probes(context_.now);
    following.given_up_at = context_.now;
  }
  // One that has just started waits for the others to start, which is no trouble.
  if (following.given_up && (leader_ || leader_heard_ != Instant{})) unrest_.troubled(context_.now);
  // It backs off only from those that answer. Silent ones may be back at any moment.
  const bool meets_silence =
      following.endorsements.empty() || (leader_ && context_.now - leader_spoke_ > kSpeaksWithin);
  const Duration usual = meets_silence ? kRetry : retry_after(unrest_.backoff(context_.now));
  const Duration waited = std::min(context_.now - following.given_up_at, kLongestDoubt);
  const Duration retry = knows_no_member() ? kLongestRetry : std::max(usual, waited);
  following.wake_at = context_.now + (following.given_up ? retry : kProbeInterval);
  // The others are told once. On a network that may be full, later probes are only counted.
  const bool tells = tell_others && !std::exchange(following.told_others, true);
  const bool asks = !tell_others || unrest_.backoff(context_.now) == 0s;
  for (const NodeId member : other_members()) {
    if (following.given_up || tells || (asks && member == leader_)) send_doubt(member, following);
  }
  if (!following.given_up) return;
  // Every other member may have been replaced while this one was away.
  if (!following.ask_outsiders_at) following.ask_outsiders_at = context_.now + kLongestRetry;
  if (!knows_no_member() && (context_.now >= *following.ask_outsiders_at || !awaited_outsiders().empty())) {
    following.ask_outsiders_at = context_.now + kLongestRetry;
    for (const NodeId outsider : outsiders()) send_doubt(outsider, following);
  }
  // A vouch may have to found the region afresh, above the epochs that the panel knows of.
  if (!has_copy_ && context_.now - following.given_up_at >= kPulse) ask_panel(context_.panel, {}, kAbsence);
  consider_standing(following);
}

pb::Doubt Replica::own_doubt(const Following& following) const {
  pb::Doubt doubt;
  doubt.set_given_up(following.given_up);
  if (following.given_up)
    doubt.set_sudden(following.ran_out_of_probes && context_.now - following.given_up_at < kSudden);
  doubt.set_may_stand(has_copy_ && !is_fenced() && self().fitness < Fitness::kRetiring &&
                      membership().may_lead(context_.self));
  doubt.set_rank(rank_of(context_.self, preferred_));
  doubt.set_promise(raw(std::max(promise_, outbid_by_)));
  doubt.set_backoff_ms(unrest_.backoff(context_.now) / 1ms);
  if (has_copy_) write(copy_.version(), *doubt.mutable_version());
  return doubt;
}

void Replica::send_doubt(NodeId to, const Following& following) {
  pb::Message message;
  *message.mutable_doubt() = own_doubt(following);
  send(to, std::move(message));
}

void Replica::consider_standing(Following& following) {
  std::erase_if(following.endorsements, [this](const auto& entry) {
    return context_.now - entry.second.heard_at > life_of(entry.second.doubt) || !roster_.has(entry.first);
  });
  const pb::Doubt own = own_doubt(following);
  std::vector votes{self().vote()};
  std::vector alike = votes;
  Epoch highest = std::max(promise_, outbid_by_);
  for (const auto& [node, endorsement] : following.endorsements) {
    votes.push_back(endorsement.sender.vote());
    if (are_alike(own, endorsement.doubt)) alike.push_back(votes.back());
    highest = std::max(highest, Epoch{endorsement.doubt.promise()});
  }
  const std::optional<Epoch> end_of_era =
      own.may_stand() ? await_panel(votes, following.majority_since) : std::nullopt;
  const bool is_by_majority = end_of_era && !roster_.is_quorum(votes);
  if (!own.may_stand() || !has_waited_for_panel(votes, following.quorum_since) ||
      !(is_by_majority || roster_.is_quorum(votes)) || !awaited_outsiders().empty())
    return following.agreed_at.reset();

  // While these disks were away, an operator may have vouched for an absent one. The region has then gone on
  // without them, at nodes that it would have invited.
  const bool may_be_left_behind =
      !is_by_majority && !roster_.has_recovered_majority(votes) && votes.size() < roster_.nodes.size();
  const std::vector<NodeId> to_consult = may_be_left_behind ? unheard_outsiders() : std::vector<NodeId>{};
  if (!following.agreed_at) {
    for (const NodeId outsider : to_consult) send_doubt(outsider, following);
  }
  const Instant agreed_at = following.agreed_at.value_or(context_.now);
  following.agreed_at = agreed_at;
  if (!is_by_majority && !roster_.is_quorum(alike)) return;
  // Nodes that their cluster file is too old to list can't be asked, but those call within this time.
  const bool awaits_call = (may_be_left_behind || (is_sole_member() && recovery_ != Recovery::kRecovered)) &&
                           context_.environment.was_long_away();
  const Instant has_heard_at = std::max(end_of_backoff(following, agreed_at) + wait_for(to_consult),
                                        awaits_call ? context_.started + kConsultFor : Instant::min());
  const Instant stand_at = std::max(following.stand_after, has_heard_at + deference(following, own));
  if (context_.now < stand_at) {
    following.wake_at = std::min(following.wake_at, stand_at);
  } else if (!context_.environment.is_ready_to_lead()) {
    following.wake_at = std::min(following.wake_at, context_.now + kProbeInterval);
  } else if (is_by_majority) {
    restart_by_majority(std::max(highest, *end_of_era));
  } else if (leader_) {
    stand(highest, name(*leader_) + (following.tested_disk ? " has stopped committing" : " is silent"));
  } else {
    stand(highest, "nobody leads");
  }
}

// A node that has just started may take long over its first link. One whose link has failed won't answer.
Duration Replica::wait_for(const std::vector<NodeId>& outsiders) const {
  if (outsiders.empty()) return 0s;
  const auto has_failed = [this](NodeId node) { return failed_links_.contains(node); };
  return std::ranges::all_of(outsiders, has_failed) ? kPatience : kConsultFor;
}

// The second longest among those that have given up, since one alone may only have been cut off.
Duration Replica::backoff(const Following& following) const {
  std::vector backoffs{unrest_.backoff(context_.now), Duration{}};
  for (const auto& [node, endorsement] : following.endorsements)
    backoffs.emplace_back(endorsement.doubt.backoff_ms() * 1ms);
  std::ranges::sort(backoffs, std::greater{});
  return backoffs[1];
}

// A leader or candidate that still speaks is given all of it. One that is silent may be dead.
Instant Replica::end_of_backoff(const Following& following, Instant agreed_at) const {
  const Instant dead_at = std::max(agreed_at + kMostForbearance, leader_spoke_ + kSpeaksWithin);
  return std::min(agreed_at + backoff(following), dead_at);
}

// How long to leave the takeover to others. After a restart, any that is yet to speak may have a newer copy.
Duration Replica::deference(const Following& following, const pb::Doubt& own) const {
  Duration wait{};
  for (const NodeId member : other_members()) {
    if (const auto found = following.endorsements.find(member); found != following.endorsements.end()) {
      const auto& [sender, doubt, heard_at] = found->second;
      if (doubt.may_stand() && precedence(sender, doubt) < precedence(self(), own))
        wait += kPatience + backoff(following) / 4;
    } else if (recovery_ != Recovery::kRecovered) {
      wait += kPatience;
    } else if (member != leader_ && rank_of(member, preferred_) < own.rank()) {
      wait += kGrace;
    }
  }
  return wait;
}

}  // namespace harborline::replica

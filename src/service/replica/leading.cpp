// Commits. The leader stores a version while it sends it, and counts the members that have recovered.
#include <numbers>

#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// A commit that began in its present life shows that no later epoch has a quorum which counted on its last.
bool may_admit(const Peer& peer, const Leading& leading) {
  return peer.awaits_admission() && peer.admit_at_beat <= leading.committed_beat;
}

// Only a member that has written down a commit can show later that it was lost. These are rare enough to wait
// for that, which takes a second commit. Scenes wait for a flag, but only an operator for a decision.
Duration confirm_within(const Changes& changes) {
  const auto table_of = [](const Change& change) { return change.key.table; };
  if (contains(changes, Table::kFlag, table_of)) return kConfirmWithin;
  return contains(changes, Table::kClearance, table_of) ? Duration::max() : 0s;
}

bool must_be_published(const Change& change) {
  return contains(std::array{Table::kFlag, Table::kClearance, Table::kVouch, Table::kAccess},
                  change.key.table);
}

bool is_behind(const Peer& peer, const Leading& leading) {
  return peer.beat != leading.beat || may_admit(peer, leading);
}

// What held one follower up most likely holds those that were asked with it, and would hold a standby too.
void allow_fellows_as_long(Leading& leading, const Peer& answering, Instant now) {
  for (Peer& fellow : leading.peers) {
    if (fellow.asked_at && fellow.asked_at == answering.asked_at && &fellow != &answering)
      fellow.late_at = std::max(fellow.late_at, now + std::min(now - *fellow.asked_at, kLate));
  }
}

// Each standby has its own phase, or a start or an outage would have them all refreshed at once for good.
Instant next_refresh(RegionId region, NodeId standby, Instant now) {
  constexpr double kGoldenRatio = std::numbers::phi;
  const Duration phase =
      from_seconds(seconds(kStandbyInterval) * kGoldenRatio * (raw(region) * kMembers + raw(standby)));
  return now + kStandbyInterval - (now.time_since_epoch() + phase) % kStandbyInterval;
}

// A copy may take longer to arrive than the trail lasts, and only what changed meanwhile must follow it.
std::vector<Version> versions_offered(const Leading& leading) {
  std::vector<Version> versions;
  for (const Peer& peer : leading.peers) {
    if (peer.offered) versions.push_back(*peer.offered);
  }
  return versions;
}

}  // namespace

// The adopted state may never have been committed, so it is written under the new epoch before it is used.
Leading& Replica::lead(Changes opening) {
  Leading& leading =
      role_.emplace<Leading>(Leading{.leases_from = context_.now, .last_proposed = context_.now});
  leader_.reset();
  recovery_ = Recovery::kRecovered;
  standby_ = false;
  committed_.Clear();
  download_ = {};
  draft_ = {};
  membership_ = membership();
  seat_peers(leading);
  write_record(std::move(opening));
  leading.announced = copy_.version().record();
  // The last leader may not have published its last records. The standbys soon have them unasked.
  leading.unpublished = leading.announced;
  leading.publish_from = context_.now + kSettling;
  start_commit(leading, false);
  return leading;
}

void Replica::seat_peers(Leading& leading) {
  for (const NodeId voter : membership_.voters()) {
    if (voter == context_.self || contains(leading.peers, voter, &Peer::node)) continue;
    const auto absent = absent_since_.extract(voter);
    leading.peers.push_back({.node = voter, .last_well = absent ? absent.mapped() : context_.now});
  }
}

// How long the quickest followers that make a quorum take to answer.
Duration Replica::quorum_time(const Leading& leading) const {
  std::vector<Duration> times{0s};
  for (const Peer& peer : leading.peers)
    times.push_back(std::max(peer.answered_in, context_.now - peer.asked_at.value_or(context_.now)));
  std::ranges::sort(times);
  return times[times.size() / 2];
}

// A long way is no sign of a full network, so this goes by the best that the node has seen.
Duration Replica::slowed_by(const Leading& leading) const {
  return std::max<Duration>(quorum_time(leading) - context_.quickest_quorum - kSlowedBy, 0s);
}

// Standbys double what a leader sends, and help only if they are quicker than a follower. When all are slow,
// the network is full or every disk is, so a follower is measured against the quickest.
Duration Replica::late_after(const Leading& leading) const {
  const Duration usual = quorum_time(leading);
  return std::max(2 * usual, kLate) + std::min(unrest_.backoff(context_.now) / 2, 4 * usual);
}

// A standby is active for as long as those before it are too few to depend on.
void Replica::rank_peers(Leading& leading) const {
  std::ranges::sort(leading.peers, {}, [this](const Peer& peer) {
    return std::pair(rank_of(peer.node, preferred_), peer.node);
  });
  spread(context_.self, std::span(leading.peers), context_.environment.layout(), &Peer::node);
  leading.active = 0;
  for (std::size_t dependable = 0; leading.active < leading.peers.size() && dependable < kActiveFollowers;)
    dependable += leading.peers[leading.active++].is_dependable(context_.now) ? 1 : 0;
  for (Peer& peer : std::span(leading.peers).first(leading.active)) {
    peer.told_standby = false;
    peer.may_be_active = true;
  }
}

std::span<const Peer> Replica::peers() const {
  const auto& leading = std::get<Leading>(role_);
  return std::span(leading.peers).first(leading.active);
}

std::span<const Peer> Replica::all_peers() const { return std::get<Leading>(role_).peers; }

void Replica::propose(Changes changes, Bytes coded) {
  invariant(can_propose(), "a leader proposes only when it can");
  auto& leading = std::get<Leading>(role_);
  const Duration within = leading.peers.empty() ? 0s : confirm_within(changes);
  if (!changes.empty()) {
    const Version from = copy_.version();
    const Version to = touches_record(changes) ? Version{promise_, from.sequence + 1, 1}
                                               : Version{promise_, from.sequence, from.round + 1};
    if (std::ranges::any_of(changes, must_be_published)) {
      leading.unpublished = to.record();
      leading.publish_from = context_.now;
    }
    copy_.advance(to, changes);
    store(std::move(changes), false, coded);
    leading.coded = {from, to, std::move(coded)};
  }
  const bool ends_rest = is_idle(leading, context_.now);
  leading.last_proposed = leading.drafted_at = context_.now;
  start_commit(leading, true);
  leading.pending->confirm_within = within;
  leading.pending->ends_rest = ends_rest;
  progress(leading);
}

void Replica::write_record(Changes changes) {
  copy_.advance({promise_, copy_.version().sequence + 1, 1}, changes);
  store(std::move(changes));
}

void Replica::start_commit(Leading& leading, bool proposed) {
  store_commit();
  ++leading.beat;
  leading.far = leading.confirmed_in >= kFar;
  leading.pending = {context_.now, proposed};
}

void Replica::progress(Leading& leading) {
  leading.progressed_at = context_.now;
  if (awaits_grant(leading)) return;
  if (leading.pending && context_.now - leading.pending->started >= kStall) unrest_.troubled(context_.now);
  if (leading.handing && context_.now >= leading.handing->until) abandon_handover(leading);
  count_acks(leading);
  publish_records(leading);
  if (stands_again(leading)) return;
  if (!leading.pending) govern(leading);
  // A sole member's heartbeat is done at once, and no answer will come to prompt the step that waited for it.
  count_acks(leading);
  if (!leading.pending && leading.accepted) govern(leading);
  replicate(leading);
  poll(leading);
}

void Replica::count_acks(Leading& leading) {
  if (!leading.pending || !is_synced()) return;
  std::vector votes{self().vote()};
  for (const Peer& peer : leading.peers) {
    if (peer.beat == leading.beat && peer.vote() == Vote{peer.node}) votes.push_back(peer.vote());
  }
  if (!membership_.is_quorum(votes)) return;
  if (!leading.last_commit_started) note(fmt::format("leads, in epoch {}", raw(promise_)));
  leading.last_commit_started = leading.pending->started;
  confirm(leading, leading.pending->started, leading.far);
  // The host could propose nothing while its commit was pending, and must not pass for idle.
  if (leading.pending->proposed)
    leading.last_proposed = std::max(leading.last_proposed, context_.now - kStall);
  const Duration within = std::exchange(leading.pending, std::nullopt)->confirm_within;
  leading.committed_beat = leading.beat;
  write(copy_.version().record(), *committed_.mutable_version());
  committed_.set_nonce(lineage_.takeovers().rbegin()->nonce());
  leader_ = context_.self;
  leader_epoch_ = promise_;
  stand_backoff_ = {};
  if (!leading.peers.empty())
    context_.quickest_quorum =
        std::min(context_.quickest_quorum, context_.now - *leading.last_commit_started);
  unrest_.slowed(slowed_by(leading), context_.now);
  if (slowed_by(leading) > 0s) context_.pace.commits_are_slow(context_.now);
  ++commits_;
  if (context_.now - *leading.last_commit_started >= within) return;
  start_commit(leading, true);
  leading.pending->confirms = true;
}

// Of the members that have the pending commit. Empty while another may yet take it.
std::vector<Vote> Replica::votes_of_the_level(const Leading& leading) const {
  if (!leading.pending || !is_synced() || context_.retiring) return {};
  std::vector votes{self().vote()};
  for (const Peer& peer : leading.peers) {
    if (peer.is_late(context_.now)) continue;
    if (peer.fitness != Fitness::kFailedDisk && is_behind(peer, leading)) return {};
    votes.push_back(peer.vote());
  }
  return votes;
}

// Too few may have recovered for the commit that would admit the rest, though together they can elect a
// leader.
bool Replica::stands_again(Leading& leading) {
  const std::vector<Vote> votes = votes_of_the_level(leading);
  if (has_waited_for_panel(votes, leading.quorum_since) && membership_.is_quorum(votes)) {
    stand(promise_, "too many members have restarted");
  } else if (const auto end_of_era = await_panel(votes, leading.majority_since);
             end_of_era && !membership_.is_quorum(votes)) {
    restart_by_majority(std::max(promise_, *end_of_era));
  } else if (const auto above = heed_panel(leading)) {
    stand(*above, "the panel has answered");
  }
  return !std::holds_alternative<Leading>(role_);
}

// A follower has one request at a time, so a slow one gets the newest values and skips the rest.
void Replica::replicate(Leading& leading) {
  rank_peers(leading);
  const auto is_on_its_way = [this](const Peer& peer) {
    return peer.asked_at && !peer.is_late(context_.now);
  };
  const bool is_overdue = leading.pending &&
                          context_.now - leading.pending->started >= std::min(late_after(leading), kLatest) &&
                          std::ranges::none_of(peers(), is_on_its_way);
  // A newcomer may be active, and is no part of the old roster's quorum.
  const bool is_joint = leading.pending && !membership_.next.empty();
  // When every follower is late, the cause may well be a full network, which large patches would fill more.
  // So a standby first shows that it can overtake them.
  const bool all_are_late =
      leading.peers.size() > kActiveFollowers &&
      std::ranges::all_of(std::span(leading.peers).first(kActiveFollowers),
                          [this](const Peer& peer) { return peer.is_late(context_.now); });
  // A standby that has been given a record must learn that it is committed, or its remains would doubt it.
  const bool is_confirming = leading.pending && leading.pending->confirms && !context_.panel.empty();
  const std::size_t in_reserve = leading.pending && leading.pending->ends_rest ? 1 : 0;
  const auto asked =
      std::span(leading.peers).first(std::min(leading.active + in_reserve, leading.peers.size()));
  for (Peer& peer : leading.peers) {
    const bool is_successor = leading.handing && leading.handing->to == peer.node;
    const bool is_needed = contains(asked, peer.node, &Peer::node) || is_overdue || is_joint ||
                           is_successor || peer.awaits_admission() || is_confirming ||
                           (is_publishing(leading) && peer.version < leading.unpublished);
    const bool has_disk = peer.fitness != Fitness::kFailedDisk;
    const bool is_called = leading.roll_call && !leading.roll_call->has_heard(peer);
    if (peer.asked_at) {
      if (context_.now >= peer.remind_at) ask(leading, peer, false);
    } else if (is_behind(peer, leading) && ((is_needed && has_disk) || context_.now >= peer.refresh_at)) {
      const bool is_untried = all_are_late && peer.reached_at <= leading.peers.front().asked_at;
      ask(leading, peer, peer.life && has_disk && !is_untried);
    } else if (is_called || (peer.may_be_active && has_disk && !is_needed)) {
      ask(leading, peer, false);  // Only for its answer, or to tell it that it is a standby.
    }
  }
}

// Without changes, it draws an answer that says what the follower has.
void Replica::ask(Leading& leading, Peer& peer, bool with_changes) {
  if (with_changes && !fetch_since(peer.version)) return;
  pb::Message message;
  pb::Append& append = *message.mutable_append();
  offer_since(with_changes ? peer.version : version(), peer.node, *append.mutable_patch());
  if (with_changes && peer.version == leading.coded.from && version() == leading.coded.to)
    append.mutable_patch()->set_coded(leading.coded.bytes.data(), leading.coded.bytes.size());
  describe(leading, peer.node, *append.mutable_alive());
  if (!peer.asked_at) {
    peer.told_standby = append.alive().pace() == pb::PACE_STANDBY && !append.alive().stalled();
    peer.asked_at = context_.now;
    const auto kilobytes = static_cast<int>((append.ByteSizeLong() + append.patch().sliced_bytes()) / 1000);
    peer.late_at = context_.now + std::min(late_after(leading), kLatest) + kilobytes * kLatePerKilobyte;
    peer.slow_at = context_.now + kLate + kilobytes * kLatePerKilobyte;
    peer.slowest_transfer = kilobytes * kSlowestPerKilobyte;
    peer.serial = ++leading.serial;
    peer.offered = with_changes ? version() : std::nullopt;
    copy_.keep_trail_to(versions_offered(leading));
  }
  const Duration waited = std::min(2 * (context_.now - *peer.asked_at), kLongestReminder);
  peer.remind_at = context_.now + std::max(retry_after(unrest_.backoff(context_.now)), waited);
  append.set_serial(peer.serial);
  append.set_beat(leading.beat);
  append.set_far(leading.far);
  append.set_can_wait(!leading.pending || context_.now - leading.pending->started < kServed);
  *append.mutable_committed() = committed_;
  append.set_confirms(leading.pending && leading.pending->confirms);
  if (peer.life && may_admit(peer, leading)) append.set_admits(*peer.life);
  send(peer.node, std::move(message));
}

void Replica::on_ack(Leading& leading, const Sender& sender, const pb::Ack& ack) {
  const auto peer = std::ranges::find(leading.peers, sender.node, &Peer::node);
  // No follower could catch up with a beat that was never sent, and it would be asked again without end.
  if (peer == leading.peers.end() || ack.epoch() != raw(promise_) || ack.beat() > leading.beat) return;
  const std::optional<Version> held = version_in(ack);
  if (held > version()) return lose_leader();
  if (ack.knows_lost_commit() && !state().contains({Table::kLoss})) return own_to_loss(name(sender.node));
  if (ack.serial() != peer->serial) return;
  if (ack.downloading()) {
    peer->downloading_at = context_.now;
    return keep_upload(peer->node);
  }
  uploads_.erase(peer->node);

  // A beat counts only with the recovery that was sent beside it.
  peer->heard(sender, leading.beat);
  peer->beat = held == version() ? ack.beat() : 0;
  if (peer->asked_at) peer->late_at = std::max(peer->late_at, *peer->asked_at + late_after(leading));
  allow_fellows_as_long(leading, *peer, context_.now);
  peer->answered(held, context_.now);
  // Standbys that are no quicker would only keep the leader's link full.
  if (slowed_by(leading) > 0s && peer->answered_in < late_after(leading)) peer->late_until = context_.now;
  peer->may_be_active = !peer->told_standby;
  // Where an answer takes longer than a round, a standby that had to draw level would be asked for ever.
  if (peer->beat != 0 || (held && held == peer->offered) || peer->fitness == Fitness::kFailedDisk)
    peer->refresh_at = next_refresh(region_, peer->node, context_.now);
  progress(leading);
}

// A follower that has restarted, or lost its disk, is asked afresh at once.
void Replica::on_doubt(Leading& leading, const Sender& sender, const pb::Doubt& doubt) {
  pb::Message reply;
  describe(leading, sender.node, *reply.mutable_alive());
  send(sender.node, std::move(reply));
  const auto peer = std::ranges::find(leading.peers, sender.node, &Peer::node);
  if (peer == leading.peers.end() ||
      (peer->life == sender.life && peer->vote().is_stored == sender.vote().is_stored))
    return;
  peer->heard(sender, leading.beat);
  peer->beat = 0;
  peer->version = version_in(doubt);
  peer->only_heard = sender.recovery == Recovery::kRecovered;
  peer->asked_at.reset();
  peer->refresh_at = context_.now;
  progress(leading);
}

void Replica::describe(const Leading& leading, NodeId follower, pb::Alive& alive) const {
  alive.set_epoch(raw(promise_));
  const Duration slow_by = slowed_by(leading);
  alive.set_slow(!leading.last_commit_started || slow_by > 0s);
  if (leading.last_commit_started && slow_by > 0s) alive.set_slow_by_ms(slow_by / 1ms);
  alive.set_stalled(leading.pending && context_.now - leading.pending->started >= kStall);
  if (const auto peer = std::ranges::find(peers(), follower, &Peer::node);
      peer == peers().end() || peer->fitness == Fitness::kFailedDisk) {
    alive.set_pace(pb::PACE_STANDBY);
  } else if (is_idle(leading, context_.now)) {
    alive.set_pace(pb::PACE_IDLE);
  }
}

bool Replica::is_idle(const Leading& leading, Instant now) const {
  return !has_pending() && now - leading.last_proposed >= kIdle;
}

// On the clock's whole seconds, so that a node's idle regions wake it together.
Instant Replica::next_pulse(const Leading& leading) const {
  const Instant last = leading.last_commit_started.value_or(Instant{});
  return std::max(last - last.time_since_epoch() % kPulse + kPulse, leading.last_proposed + kIdle);
}

Instant Replica::deadline(const Leading& leading) const {
  if (leading.awaits_grant) return leading.progressed_at + kPanelRetry;
  Instant earliest = leading.handing ? leading.handing->until : Instant::max();
  if (!leading.pending && !leading.handing) earliest = next_pulse(leading);
  earliest = std::min(earliest, next_poll(leading));
  for (const Peer& peer : leading.peers) {
    if (!peer.asked_at) continue;
    earliest = std::min(earliest, peer.is_late(leading.progressed_at) ? peer.remind_at : peer.late_at);
  }
  return earliest;
}

std::optional<Epoch> Replica::serving_epoch() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && leading->last_commit_started ? std::optional(promise_) : std::nullopt;
}

bool Replica::can_propose() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && !leading->pending && !leading->handing;
}

bool Replica::has_pending() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && leading->pending && leading->pending->proposed;
}

Instant Replica::last_commit_started() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading ? leading->last_commit_started.value_or(Instant{}) : Instant{};
}

}  // namespace harborline::replica

// A follower stores what its leader sends, and watches it. Doubt is cheap: it costs a probe. A takeover needs
// two replicas that have each given up.
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// An endorsement is repeated every kRetry for as long as it holds.
constexpr Duration kEndorsementLife = 3 * kRetry;
// Puts any node with a lesser fitness behind every preferred node and spare.
constexpr std::uint32_t kRanksPerFitness = 1 << 16;

}  // namespace

Following& Replica::follow(NodeId leader, Epoch epoch) {
  if (epoch > leader_epoch_) tolerance_.leader_changed(context_.now);
  leader_ = leader;
  leader_epoch_ = epoch;
  return role_.emplace<Following>(Following{.wake_at = context_.now + kSilence});
}

void Replica::lose_leader(Duration stand_delay) {
  leader_.reset();
  role_ = Following{.given_up = true, .stand_after = context_.now + stand_delay, .wake_at = context_.now};
}

// A sign of life. Unless the leader is stalled, the next probe waits for `quiet_for`.
void Replica::hear_leader(NodeId leader, Epoch epoch, bool stalled, Duration quiet_for) {
  if (epoch < promise_) return;
  leader_heard_ = context_.now;
  if (std::holds_alternative<Out>(role_) || std::holds_alternative<Recovering>(role_)) {
    leader_ = leader;
    leader_epoch_ = epoch;
    return;
  }
  auto* following = std::get_if<Following>(&role_);
  if (!stalled) {
    follow(leader, epoch) = {.heard_at = context_.now, .wake_at = context_.now + quiet_for};
    return;
  }
  if (!following || !leader_ || epoch > leader_epoch_) following = &follow(leader, epoch);
  if (leader_ != leader) return;

  // A stalled leader is worth deposing only for a disk that would do better, so this one is tried first.
  if (!std::exchange(following->tested_disk, true)) store();
  if (context_.disk.is_slow(context_.now)) {
    *following = {.tested_disk = true, .wake_at = context_.now + kSilence};
  } else if (!is_synced()) {
    following->probes = std::min(following->probes, 1);
    following->given_up = false;
  }
}

void Replica::on_append(NodeId from, const Append& append, Changes changes) {
  const Epoch epoch = append.patch.version.epoch;
  if (epoch < promise_) return send(from, Refusal{epoch, promise_});
  hear_leader(from, epoch, append.stalled, kSilence);
  adopt(append.patch, std::move(changes));
  stand_backoff_ = {};
  send_once_synced(from, Ack{epoch, append.serial, append.beat, copy_.version(), fitness()});
}

bool Replica::is_stranded(Instant now) const {
  const auto* following = std::get_if<Following>(&role_);
  const bool leaderless = following ? following->given_up : std::holds_alternative<Standing>(role_);
  return leaderless && now - leader_heard_ >= kStranded;
}

void Replica::suspect_leader() {
  if (auto* following = std::get_if<Following>(&role_)) start_doubting(*following, Tell::kEveryVoter);
}

// A doubt that came from the other follower is not passed back at once, or the two could keep it going.
void Replica::start_doubting(Following& following, Tell whom) {
  const bool just_heard = following.heard_at && context_.now - *following.heard_at < kProbeInterval;
  if (following.probes == 0 && !following.given_up && !just_heard) probe(following, whom);
}

void Replica::link_lost(NodeId peer) {
  auto* following = std::get_if<Following>(&role_);
  if (!following || leader_ != peer || following->given_up) return;
  following->given_up = true;
  probe(*following);
}

void Replica::on_doubt(Following& following, NodeId from, const Doubt& doubt) {
  if (!membership_.is_voter(from)) return;
  if (leader_ == from) lose_leader();  // This keeps the role, so `following` stays valid.
  if (!doubt.given_up) {
    following.endorsements.erase(from);
    return start_doubting(following, Tell::kLeaderAlone);
  }
  const bool is_news =
      following.endorsements.insert_or_assign(from, Following::Endorsement{doubt, context_.now}).second;
  if (!following.given_up) return start_doubting(following, Tell::kLeaderAlone);
  if (is_news) send(from, own_doubt(following));
  consider_standing(following);
}

// Probes are counted, not timed. A pause of this node, however long, then counts as one, and the answers that
// wait for it are read before it gives up.
void Replica::probe(Following& following, Tell whom) {
  if (!following.given_up) {
    if (following.probes == 0 && leader_) tolerance_.probed(*leader_, context_.now);
    following.given_up = following.probes++ >= tolerance_.probes(context_.now);
  }
  following.wake_at = context_.now + (following.given_up ? kRetry : kProbeInterval);
  const Doubt doubt = own_doubt(following);
  for (const NodeId voter : membership_.voters_besides(context_.self)) {
    if (whom == Tell::kEveryVoter || voter == leader_) send(voter, doubt);
  }
  if (following.given_up) consider_standing(following);
}

Doubt Replica::own_doubt(const Following& following) const {
  return {following.given_up && membership_.is_voter(context_.self),
          raw(fitness()) * kRanksPerFitness + rank_of(context_.self, preferred_), promise_};
}

void Replica::consider_standing(Following& following) {
  const Doubt own = own_doubt(following);
  if (!own.given_up) return;
  std::erase_if(following.endorsements, [this](const auto& entry) {
    return context_.now - entry.second.heard_at > kEndorsementLife;
  });
  if (following.endorsements.empty() && !membership_.voters_besides(context_.self).empty()) {
    following.agreed_at.reset();
    return;
  }
  const Instant agreed_at = following.agreed_at.value_or(context_.now);
  following.agreed_at = agreed_at;

  Epoch highest = promise_;
  Instant stand_at = following.stand_after;
  for (const auto& [node, endorsement] : following.endorsements) {
    highest = std::max(highest, endorsement.doubt.promise);
    if (std::pair(endorsement.doubt.rank, node) < std::pair(own.rank, context_.self)) {
      stand_at = std::max(stand_at, agreed_at + kPatience);
    }
  }
  if (context_.now < stand_at) {
    following.wake_at = std::min(following.wake_at, stand_at);
  } else if (leader_) {
    stand(highest, name(*leader_) + (following.tested_disk ? " has stopped committing" : " is silent"));
  } else {
    stand(highest, "nobody leads");
  }
}

}  // namespace harborline::replica

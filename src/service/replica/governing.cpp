// What a leader does between the host's proposals: handovers, and changes of membership.
#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

void Replica::retire() {
  auto* leading = std::get_if<Leading>(&role_);
  if (!leading) return;
  leading->plan_at = context_.now;
  progress(*leading);
}

// Nothing is pending, so a replacement in the state is on both survivors.
void Replica::govern(Leading& leading) {
  if (membership_.replacement) return commit_membership(leading, membership_.done());
  if (!leading.handing && context_.now >= leading.plan_at) plan(leading);

  if (leading.handing) {
    const auto successor = std::ranges::find(leading.peers, leading.handing->to, &Peer::node);
    if (successor->beat == leading.beat && !std::exchange(leading.handing->asked, true)) {
      send(successor->node, Handover{copy_.version()});
    }
  } else if (const std::optional<NodeId> joining = leading.accepted; joining && !leading.pending) {
    const std::optional<Move> move = choose_move(context_.self, leading.peers, preferred_, context_.now);
    const bool still_wanted = move && contains(move->candidates, *joining);
    if (!still_wanted || try_replacement(leading, {move->leaving, joining})) leading.accepted.reset();
  }
}

void Replica::plan(Leading& leading) {
  leading.plan_at = context_.now + (context_.retiring ? kRetry : kPlanInterval);
  leading.accepted.reset();  // It may have died since.
  absent_since_.clear();
  for (const Peer& peer : leading.peers) {
    if (peer.asked_at && context_.now - *peer.asked_at >= kServed) absent_since_[peer.node] = peer.last_well;
  }
  const bool slow = context_.disk.keeps_stalling(context_.now);
  std::vector<Peer> peers = leading.peers;
  if (slow && !context_.retiring)
    std::erase_if(peers, [](const Peer& peer) { return peer.fitness != Fitness::kFit; });
  const bool must_go = slow || context_.retiring;
  const auto successor = choose_successor(context_.self, must_go, peers, preferred_, context_.now);
  if (successor && (must_go || !tolerance_.wants_calm(context_.now))) {
    leading.handing = {*successor, context_.now + kHandover};
    return;
  }
  const std::optional<Move> move = choose_move(context_.self, leading.peers, preferred_, context_.now);
  if (!move || fitness() != Fitness::kFit) {
    leading.invitations = 0;
  } else if (move->candidates.empty()) {
    if (!try_replacement(leading, {move->leaving})) leading.plan_at = context_.now;
  } else {
    send(move->candidates[leading.invitations++ % move->candidates.size()], Invite{});
  }
}

void Replica::abandon_handover(Leading& leading) {
  for (Peer& peer : leading.peers) peer.steady_since.reset();
  leading.handing.reset();
  leading.plan_at = context_.now + kPatience;
}

// Until the newcomer has recovered, the region needs every survivor. So each must have just answered.
bool Replica::try_replacement(Leading& leading, const Replacement& replacement) {
  const bool survivors_ready = std::ranges::all_of(leading.peers, [&](const Peer& peer) {
    return peer.node == replacement.leaving || (peer.beat == leading.beat && peer.fitness == Fitness::kFit);
  });
  if (!survivors_ready || fitness() != Fitness::kFit) return false;
  leading.invitations = 0;
  commit_membership(leading, {membership_.roster, replacement});
  return true;
}

void Replica::commit_membership(Leading& leading, Membership membership) {
  if (membership.roster.is_newer_than(roster_)) {
    note(fmt::format("moves from {} to {}", names(roster_.nodes()), names(membership.roster.nodes())));
    roster_ = membership.roster;
  }
  membership_ = std::move(membership);
  seat_peers(leading);
  write_version({});
  start_commit(leading, false);
}

}  // namespace harborline::replica

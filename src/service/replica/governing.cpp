// What a leader does between the host's proposals: handovers, and changes of membership.
#include "base/codec.h"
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

// Nothing is pending, so the membership is committed.
void Replica::govern(Leading& leading) {
  if (is_changing() && publish(leading, leading.announced)) return complete_change(leading);
  // The same members under a newer generation, which the node with the twin will then believe.
  if (!is_changing() && std::exchange(leading.has_twin_roster, false))
    return commit_membership(leading, {roster_, roster_.nodes});
  const auto has_left = [this](const Peer& peer) {
    return !roster_.has(peer.node) && !contains(membership_.next, peer.node);
  };
  for (const Peer& peer : leading.peers) {
    if (has_left(peer)) send_roster(peer.node);
  }
  std::erase_if(leading.peers, has_left);
  if (Changes changes = forget_the_silenced(leading); !changes.empty() && !leading.handing) {
    write_record(std::move(changes));
    return start_commit(leading, false);
  }
  if (leading.roll_call) try_change(leading);
  if (!leading.pending && !leading.handing && !is_changing()) renew_charter(leading);
  if (!leading.pending && !leading.handing && context_.now >= leading.plan_at) plan(leading);
  if (leading.pending) return;

  if (leading.handing) {
    const auto successor = std::ranges::find(leading.peers, leading.handing->to, &Peer::node);
    if (successor->beat != leading.beat || std::exchange(leading.handing->asked, true)) return;
    pb::Message message;
    write(copy_.version(), *message.mutable_handover()->mutable_version());
    for (const auto& [node, since] : absent_since_) {
      pb::Absence& absence = *message.mutable_handover()->add_absences();
      absence.set_node(raw(node));
      absence.set_silent_ms((context_.now - since) / 1ms);
    }
    return send(successor->node, std::move(message));
  }
  const auto needs_heartbeat = [&](const Peer& peer) {
    return peer.awaits_admission() && peer.admit_at_beat > leading.committed_beat;
  };
  if (std::ranges::any_of(leading.peers, needs_heartbeat) ||
      (leading.accepted && needs_heartbeat(*leading.accepted)) || context_.now >= next_pulse(leading)) {
    start_commit(leading, false);
  } else if (leading.accepted) {
    call_roll(leading, std::exchange(leading.accepted, std::nullopt));
  }
}

void Replica::plan(Leading& leading) {
  leading.plan_at = context_.now + (context_.retiring ? kRetry : kPlanInterval);
  absent_since_.clear();
  for (Peer& peer : leading.peers) {
    peer.is_revoked = context_.environment.is_revoked(peer.node);
    if (peer.asked_at && context_.now - *peer.asked_at >= kServed) absent_since_[peer.node] = peer.last_well;
  }
  // A node that has no seat answers a doubt with its roster, which shows that it has heard of this one.
  for (const NodeId node : passed_over()) {
    if (!contains(leading.peers, node, &Peer::node) && !context_.environment.is_revoked(node))
      send_doubt(node, {});
  }
  const bool slow = context_.disk.keeps_stalling(context_.now);
  std::vector<Peer> peers = leading.peers;
  // Only for one that would do better, or a region would be passed round among slow disks.
  if (slow && !context_.retiring)
    std::erase_if(peers, [this](const Peer& peer) { return !peer.is_quick(context_.now); });
  const bool must_go = slow || context_.retiring || context_.environment.must_give_way(region_);
  const auto successor = choose_successor(context_.self, must_go, peers, preferred_, context_.now);
  // A successor would have to mark its scenes for a whole lease again.
  const bool awaits_lease =
      std::ranges::any_of(passed_over(), [this](NodeId node) { return has_lease(node); });
  if (successor && (must_go || (!tolerance_.wants_calm(context_.now) && !awaits_lease))) {
    leading.handing = {*successor, context_.now + kHandover};
    leading.roll_call.reset();
    return;
  }
  // Only the members that confirmed an earlier leader can tell a later one of its lease.
  const bool keeps_members = context_.now < others_led_until() + kSurelySilentAfter &&
                             std::ranges::none_of(leading.peers, &Peer::is_revoked);
  if (leading.roll_call || keeps_members || is_changing()) return;
  const std::vector<Move> moves = choose_moves(
      context_.self, leading.peers, {region_, preferred_, context_.environment.layout()}, context_.now);
  if (moves.empty() || self().fitness != Fitness::kFit) {
    leading.invitations = 0;
  } else if (const Move& move = move_in_turn(moves, leading.invitations); !move.joining) {
    call_roll(leading, std::nullopt);
  } else {
    ++leading.invitations;
    pb::Message message;
    message.mutable_invite();
    send(*move.joining, std::move(message));
  }
}

void Replica::abandon_handover(Leading& leading) {
  for (Peer& peer : leading.peers) peer.steady_since.reset();
  leading.handing.reset();
  leading.plan_at = context_.now + kPatience;
}

void Replica::call_roll(Leading& leading, std::optional<Peer> joining) {
  leading.roll_call = {leading.serial, context_.now + kPlanInterval, joining};
  try_change(leading);
}

// A change can't be taken back, so it begins only once a quorum of the next roster has answered the roll
// call. An earlier answer may be seconds old, and its sender dead, cut off or revoked.
void Replica::try_change(Leading& leading) {
  const Leading::RollCall call = *leading.roll_call;
  const std::optional<Peer>& joining = call.joining;
  const std::vector<Move> moves = choose_moves(
      context_.self, leading.peers, {region_, preferred_, context_.environment.layout()}, context_.now);
  const auto move =
      std::ranges::find(moves, joining ? std::optional(joining->node) : std::nullopt, &Move::joining);
  if (move == moves.end() || context_.now >= call.until || is_changing()) return leading.roll_call.reset();

  Membership changing{roster_, roster_.nodes};
  std::erase(changing.next, move->leaving);
  std::vector votes{self().vote()};
  if (joining) {
    changing.next.push_back(joining->node);
    votes.push_back({joining->node});
  }
  for (const Peer& peer : leading.peers) {
    if (call.has_heard(peer) && peer.is_answering(context_.now) && peer.fitness == Fitness::kFit)
      votes.push_back(peer.vote());
  }
  if (!changing.done().roster.is_quorum(votes) || self().fitness != Fitness::kFit ||
      !could_publish(leading, votes))
    return;
  // A revoked member leaves at once, so the state must tell the next members of a lease that still runs.
  Changes changes;
  for (const Peer& peer : leading.peers) {
    if (context_.now >= peer.led_until + kSurelySilentAfter) continue;
    changes.push_back({{Table::kPassedOver, raw(peer.node)}, encode(true)});
    leading.leases_from = std::max(leading.leases_from, peer.led_until);
  }
  if (joining) leading.peers.push_back(*joining);
  leading.invitations = 0;
  leading.roll_call.reset();
  commit_membership(leading, std::move(changing), std::move(changes));
}

void Replica::commit_membership(Leading& leading, Membership membership, Changes changes) {
  if (membership.roster.is_newer_than(roster_)) {
    note(fmt::format("moves from {} to {}", names(roster_.nodes), names(membership.roster.nodes)));
    roster_ = membership.roster;
  }
  membership_ = std::move(membership);
  seat_peers(leading);
  for (Peer& peer : leading.peers) peer.refresh_at = context_.now;
  write_record(std::move(changes));
  leading.announced = copy_.version().record();
  start_commit(leading, false);
}

}  // namespace harborline::replica

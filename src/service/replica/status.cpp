// A replica in an operator's words.
#include <absl/strings/str_join.h>

#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

std::optional<Route> Replica::route() const {
  if (std::holds_alternative<Out>(role_) && !roster_.seat_of(context_.self)) return std::nullopt;
  return Route{region_, leader_epoch_, leader_, roster_.nodes()};
}

std::optional<ReplicaStatus> Replica::status(Instant now) const {
  std::optional<Route> known = route();
  if (!known) return std::nullopt;
  ReplicaStatus status{.route = std::move(*known), .sequence = copy_.version().sequence, .blank = !has_copy_};
  if (const auto* recovering = std::get_if<Recovering>(&role_)) {
    describe(*recovering, status);
  } else if (const auto* leading = std::get_if<Leading>(&role_)) {
    describe(*leading, now, status);
  } else if (const auto& failure = context_.disk.failure()) {
    status.role = Role::kOut;
    status.trouble =
        fmt::format("its disk has failed ({}): mend it, and the node rejoins by itself", *failure);
  } else {
    const auto* following = std::get_if<Following>(&role_);
    status.role = following ? Role::kFollower : Role::kCandidate;
    if (!following || following->given_up) {
      status.waiting_on = membership_.voters_besides(context_.self);
      status.trouble =
          fmt::format("hears no leader, and needs one of {} to elect one. If they are gone for good, vouch",
                      names(status.waiting_on));
    }
  }
  if (status.trouble.empty() && context_.disk.keeps_stalling(now)) {
    status.trouble = fmt::format("its disk keeps taking over {} ms to sync", kStall / 1ms);
  }
  // Nobody may take another member away on the strength of this one. Older operators know no better role.
  if (context_.retiring && status.role != Role::kOut) {
    status.role = Role::kRecovering;
    status.trouble = "is handing over, and will then stop";
  }
  return status;
}

void Replica::describe(const Recovering& recovering, ReplicaStatus& status) const {
  status.role = Role::kRecovering;
  status.waiting_on = unheard(recovering);
  if (roster_.seats.empty()) {
    status.trouble =
        "has no copy, and no node that it has asked knows the region: start a member, or restore its data";
    return;
  }
  switch (obstacle(recovering)) {
    case Obstacle::kUnheard:
      status.trouble = fmt::format(
          "can't trust its disk until it hears from {}: start what is down or, if it is gone for good, vouch",
          names(status.waiting_on));
      break;
    case Obstacle::kBlanks:
      status.waiting_on = blanks(recovering);
      status.trouble = fmt::format(
          "{} have blank disks, so the last commits may be lost: restore one, or vouch for what is left",
          names(status.waiting_on));
      break;
    case Obstacle::kNoCopy:
      status.trouble =
          "no member has a copy as new as its membership: restore one, or vouch for an older copy";
      break;
    case Obstacle::kNotAdmitted:
      status.trouble = "is joining, and waits for the other members to commit that";
      break;
    case Obstacle::kNone:
      break;
  }
}

void Replica::describe(const Leading& leading, Instant now, ReplicaStatus& status) const {
  status.role = leading.last_commit_started ? Role::kLeader : Role::kCandidate;
  status.has_majority = is_served(now);
  for (const Peer& peer : leading.peers) {
    if (!peer.version || peer.fitness == Fitness::kFailedDisk || now - peer.last_well >= kServed) {
      status.waiting_on.push_back(peer.node);
    }
  }
  const auto lost =
      std::ranges::find_if(leading.peers, [now](const Peer& peer) { return peer.is_lost(now); });
  if (!status.has_majority && !is_synced()) {
    status.trouble = "can't commit, as its own disk doesn't finish a write";
  } else if (!status.has_majority && !status.waiting_on.empty()) {
    status.trouble =
        fmt::format("can't commit without one of {}: start one or, if they are gone for good, vouch",
                    names(status.waiting_on));
  } else if (lost != leading.peers.end()) {
    status.trouble = fmt::format(
        "{} is absent or its disk is unfit, and no spare has taken its place: mend it, or add a node",
        name(lost->node));
  }
  // The leaving member no longer votes, so the region can't spare another node until its successor does.
  if (membership_.replacement && membership_.replacement->leaving) {
    status.waiting_on.push_back(*membership_.replacement->leaving);
  }
}

std::string Replica::names(const std::vector<NodeId>& nodes) const {
  return absl::StrJoin(nodes, ", ", [this](std::string* out, NodeId node) { *out += name(node); });
}

}  // namespace harborline::replica

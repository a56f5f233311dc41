// A replica in an operator's words.
#include <absl/strings/str_join.h>

#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

std::optional<Route> Replica::route() const {
  if (std::holds_alternative<Out>(role_)) return std::nullopt;
  Route route{region_, leader_epoch_, leader_, knows_no_member() ? std::vector<NodeId>{} : roster_.nodes};
  std::ranges::sort(route.members, {}, [this](NodeId node) {
    return std::tuple(node != leader_, rank_of(node, preferred_), node);
  });
  if (!route.members.empty())
    spread(route.members.front(), std::span(route.members).subspan(1), context_.environment.layout());
  return route;
}

std::optional<ReplicaStatus> Replica::status(Instant now) const {
  std::optional<Route> known = route();
  if (!known) return std::nullopt;
  ReplicaStatus status{.route = std::move(*known),
                       .sequence = copy_.version().sequence,
                       .blank = !has_copy_,
                       .copy_epoch = copy_.version().epoch};
  if (const auto& failure = context_.disk.failure()) {
    status.role = Role::kOut;
    status.disk_failed = true;
    status.trouble =
        fmt::format("its disk has failed ({}): mend it, and the node rejoins by itself", *failure);
  } else if (const auto* leading = std::get_if<Leading>(&role_)) {
    describe(*leading, now, status);
  } else if (const auto* following = std::get_if<Following>(&role_)) {
    describe(*following, status);
  } else {
    status.role = Role::kCandidate;
    status.waiting_on = other_members();
    std::erase_if(status.waiting_on, [&promises = std::get<Standing>(role_).promises](NodeId node) {
      return promises.contains(node) && promises.at(node).sender.vote().is_stored;
    });
    status.trouble =
        status.waiting_on.empty()
            ? "stands for leader, and has every member's promise: if that lasts, check their disks"
            : fmt::format("stands for leader, and waits for {}. If they are gone for good, vouch",
                          names(status.waiting_on));
  }
  if (has_copy_ && status.role != Role::kCandidate && status.role != Role::kOut)
    status.vouched_in = latest_takeover(pb::Lineage::VOUCHED, lineage_);
  if (status.trouble.empty() && context_.disk.keeps_stalling(now)) {
    status.trouble = fmt::format("its disk keeps taking over {} ms to sync", kStall / 1ms);
  }
  // Nobody may take another member away on the strength of this one.
  if (context_.retiring && status.role != Role::kOut) {
    status.role = Role::kRecovering;
    status.trouble = "is handing over, and will then stop";
  }
  return status;
}

void Replica::describe(const Following& following, ReplicaStatus& status) const {
  status.role = recovery_ == Recovery::kRecovered ? Role::kFollower : Role::kRecovering;
  if (leader_ && download_.offer_of(*leader_) != nullptr) {
    status.waiting_on = {*leader_};
    status.trouble = fmt::format("is fetching the region's state from {}: wait", name(*leader_));
    return;
  }
  if (!following.given_up && !following.tested_disk) return;
  if (knows_no_member()) {
    status.trouble =
        "has no copy, and no node that it has asked knows the region: start a member, "
        "restore its data or, if every copy is lost, vouch";
    return;
  }
  status.waiting_on = awaited_outsiders();
  std::vector<NodeId> blanks;
  std::vector<NodeId> unread;
  if (recovery_ == Recovery::kBlank) blanks.push_back(context_.self);
  for (const NodeId member : other_members()) {
    const auto heard = following.endorsements.find(member);
    if (heard == following.endorsements.end()) {
      status.waiting_on.push_back(member);
    } else if (!heard->second.sender.vote().is_stored) {
      status.waiting_on.push_back(member);
      if (heard->second.sender.vote().is_unread()) unread.push_back(member);
    } else if (heard->second.sender.recovery == Recovery::kBlank) {
      blanks.push_back(member);
    }
  }
  if (has_copy_ && is_fenced()) {
    status.trouble =
        "a vouch has restarted the region without this copy: start the nodes that it went on with or, if "
        "they are gone for good, vouch again";
  } else if (status.waiting_on.empty() && blanks.size() > 1) {
    status.waiting_on = blanks;
    status.trouble = fmt::format(
        "{} have blank disks, so the last commits may be lost: restore one, or vouch for what is left",
        names(blanks));
  } else if (!unread.empty() && following.given_up) {
    status.trouble =
        fmt::format("waits for {}. The disk of {} can't be read: mend it, and start what is down",
                    names(status.waiting_on), names(unread));
  } else if (following.majority_since) {
    status.trouble = fmt::format("waits a moment for {}, and will then restart the region on probation",
                                 names(status.waiting_on));
  } else if (status.waiting_on.empty() && following.given_up) {
    status.trouble = "hears every member, and no leader yet: if that lasts, check their disks";
  } else if (recovery_ != Recovery::kRecovered) {
    status.trouble = fmt::format(
        "can't trust its disk until it hears from {}: start what is down or, if it is gone for good, vouch",
        names(status.waiting_on));
  } else if (following.given_up) {
    status.trouble =
        fmt::format("hears no leader, and needs more of {} to elect one. If they are gone for good, vouch",
                    names(status.waiting_on));
  } else {
    status.waiting_on.clear();
  }
}

void Replica::describe(const Leading& leading, Instant now, ReplicaStatus& status) const {
  status.role = leading.last_commit_started ? Role::kLeader : Role::kCandidate;
  status.has_majority = is_served(now);
  status.lacks_commits = state().contains({Table::kLoss});
  status.lacks_charter = lacks_charter();
  std::vector<NodeId> downloading;
  for (const Peer& peer : leading.peers) {
    if (peer.is_downloading(now)) downloading.push_back(peer.node);
    const bool is_absent = peer.asked_at && now - std::max(*peer.asked_at, peer.last_well) >= kServed / 2;
    const bool is_changing = !membership_.may_lead(peer.node);
    if (!peer.version || peer.vote() != Vote{peer.node} || peer.disk_stays_slow || is_absent || is_changing) {
      status.waiting_on.push_back(peer.node);
    }
  }
  const auto lost =
      std::ranges::find_if(leading.peers, [now](const Peer& peer) { return peer.is_lost(now); });
  std::vector<NodeId> unleased = passed_over();
  std::erase_if(unleased, [this](NodeId node) { return has_lease(node); });
  const auto silent_of = [&](Panel panel) {
    const std::vector<NodeId> present = hearing_.present(panel, now);
    std::erase_if(panel, [&](NodeId node) { return contains(present, node); });
    return names(panel);
  };
  if (leading.awaits_grant) {
    status.trouble =
        fmt::format("its vouch waits for most of the panel: start more of {}, or vouch with --force",
                    silent_of(context_.panel));
  } else if (!status.has_majority && !is_synced()) {
    status.trouble = "can't commit, as its own disk doesn't finish a write";
  } else if (!status.has_majority && !downloading.empty()) {
    status.trouble = fmt::format("can't commit until its copy has reached {}: wait", names(downloading));
  } else if (!status.has_majority && !status.waiting_on.empty()) {
    status.trouble =
        fmt::format("can't commit without more of {}: start them or, if they are gone for good, vouch",
                    names(status.waiting_on));
  } else if (status.lacks_commits) {
    status.trouble =
        "an earlier release found that it had lost commits. Flags may be missing, so its vehicles have no "
        "weight until you run `harborline upgrade`";
  } else if (lineage_.awaits_panel()) {
    status.trouble = fmt::format(
        "has restarted, and gives no weight until most of the panel has answered: start more of {} or, if "
        "they are gone for good, replace them",
        silent_of(context_.panel));
  } else if (!unleased.empty()) {
    status.trouble = fmt::format(
        "{} has not heard of the vouch and may be answering vehicles, so scenes are marked truncated: start "
        "it, or replace it",
        names(unleased));
  } else if (lost != leading.peers.end() && !living_panel().empty() && hearing_.has_asked_lately(now) &&
             !is_enough_of_panel(hearing_.present(living_panel(), now).size())) {
    status.trouble = fmt::format("{} is absent, and keeps its seat until more of {} are started or replaced",
                                 name(lost->node), silent_of(living_panel()));
  } else if (lost != leading.peers.end()) {
    status.trouble = fmt::format(
        "{} is absent or its disk is unfit, and no other node has taken its place: mend it, or add a node",
        name(lost->node));
  }
}

std::string Replica::names(const std::vector<NodeId>& nodes) const {
  return absl::StrJoin(nodes, ", ", [this](std::string* out, NodeId node) { *out += name(node); });
}

}  // namespace harborline::replica

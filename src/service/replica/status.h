#pragma once

#include <string>

#include "base/time.h"
#include "model/route.h"

namespace harborline::replica {

enum class Role : std::uint8_t { kRecovering, kFollower, kCandidate, kLeader, kOut, kLast = kOut };

struct ReplicaStatus {
  Route route;
  Role role{};
  std::uint64_t sequence = 0;
  bool has_majority = false;       // A leader's: it committed lately.
  bool blank = false;              // It started with no state for the region, and has not caught up.
  std::vector<NodeId> waiting_on;  // Members that it needs, or would like, to hear from.
  std::string trouble;             // Empty, or what is stuck, in an operator's words.
  bool disk_failed = false;
  bool lacks_commits = false;  // A leader's: a member knew of commits that its state lacks.
  bool serves_nobody =
      false;           // A leader's, which its host sets: vehicles report, and take none of its scenes.
  Epoch copy_epoch{};  // With the sequence, the version of its record.
  bool lacks_charter = false;  // A leader's: none that names the cluster file's panel is in force yet.
  Epoch vouched_in{};          // That the last vouch in its copy's history began, once that is committed.
};

}  // namespace harborline::replica

// What a replica remembers in each of its roles. None of it outlives the process.
#pragma once

#include <map>

#include "replica/placement.h"

namespace harborline::replica {

// It has no seat, or no working disk.
struct Out {};

// It doubts its disk, and neither promises nor acknowledges.
struct Recovering {
  struct Vouching {
    VouchRecord record;
    Instant decide_at;
  };

  std::uint64_t nonce = 0;
  std::map<NodeId, Answer> answers;  // From seated nodes alone.
  std::optional<Instant> served_at;  // When an answer last told of a working majority.
  bool fetching = false;
  Duration fetch_patience{};  // Doubles, so that a slow link isn't filled with copies of a large state.
  Duration interval{};
  Instant wake_at;
  std::optional<Vouching> vouching;
};

struct Following {
  // Another follower has given up on the leader.
  struct Endorsement {
    Doubt doubt;
    Instant heard_at;
  };

  std::optional<Instant> heard_at;  // The last sign of a leader that commits.
  int probes = 0;                   // Sent since then.
  bool given_up = false;            // It has given up on the leader, or has none.
  bool tested_disk = false;
  std::map<NodeId, Endorsement> endorsements;
  std::optional<Instant> agreed_at;  // When it first found that a majority had given up.
  Instant stand_after;
  Instant wake_at;
};

// It has promised a new epoch to itself, and seeks a second promise.
struct Standing {
  std::uint64_t nonce = 0;
  Instant since;
  bool tied = false;  // A rival has the same epoch.
  Instant wake_at;
};

struct Leading {
  struct Commit {
    Instant started;
    bool proposed = false;  // The host's, not the register's own.
  };
  struct Handing {
    NodeId to{};
    Instant until;
    bool asked = false;
  };

  std::vector<Peer> peers;
  std::uint64_t beat = 0;
  std::uint64_t serial = 0;
  std::optional<Commit> pending;
  std::optional<Instant> last_commit_started;  // Empty until the epoch's first commit.
  std::optional<Handing> handing;
  Instant plan_at;
  std::size_t invitations = 0;  // Since the last move, so that each candidate gets its turn.
  std::optional<NodeId> accepted;
};

}  // namespace harborline::replica

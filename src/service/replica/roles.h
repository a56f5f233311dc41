// What a replica remembers in each of its roles. None of it outlives the process.
#pragma once

#include <map>

#include "replica/messages.h"
#include "replica/placement.h"

namespace harborline::replica {

// It is not in the roster. If it is joining, it answers requests, but watches no leader.
struct Out {
  Instant wake_at = Instant::max();  // Sooner if it has left, and asks whether its copy may go.
};

struct Following {
  // Another follower has given up on the leader.
  struct Endorsement {
    Sender sender;
    pb::Doubt doubt;
    Instant heard_at;
  };

  std::optional<Instant> heard_at;  // The last sign of a leader that commits.
  int probes = 0;                   // Counted since then.
  bool told_others = false;
  bool given_up = false;  // It has given up on the leader, or has none.
  Instant given_up_at;
  bool ran_out_of_probes = false;
  bool tested_disk = false;
  std::map<NodeId, Endorsement> endorsements;
  std::optional<Instant> agreed_at;       // When it first found that a quorum had given up.
  std::optional<Instant> majority_since;  // A bare one has, and the panel bears it out.
  std::optional<Instant> quorum_since;    // One that must first ask the panel.
  Instant stand_after;
  std::optional<Instant> ask_outsiders_at;
  Instant wake_at;
};

// It has promised a new epoch to itself, and seeks a quorum of promises.
struct Standing {
  // It was made before any round of Prepares above `since`, and still stood in the round `through`.
  struct Promise {
    Sender sender;
    std::uint32_t since = 0;
    std::uint32_t through = 0;
    std::optional<pb::Patch> patch;
  };

  std::uint64_t nonce = 0;
  Instant since;
  std::uint32_t round = 0;
  std::vector<Instant> rounds_began;  // From the first that confirms promises.
  std::map<NodeId, Promise> promises;
  bool tied = false;            // A rival has the same epoch.
  Changes opening;              // For the epoch's first commit.
  bool is_by_majority = false;  // It may do with a bare one, of disks in doubt.
  Instant wake_at;
};

struct Leading {
  struct Commit {
    Instant started;
    bool proposed = false;      // The host's, not the register's own.
    Duration confirm_within{};  // If it is as quick, the host hears of it only after one more,
    bool confirms = false;      // in which a quorum writes down that it was committed.
    bool ends_rest = false;     // The followers were last asked up to a pulse ago, so one may be gone.
  };
  struct Coded {
    Version from;
    Version to;
    Bytes bytes;
  };
  struct Handing {
    NodeId to{};
    Instant until;
    bool asked = false;
  };
  // Before a change of membership, every member is asked whether it is still there.
  struct RollCall {
    std::uint64_t after_serial = 0;
    Instant until;
    std::optional<Peer> joining;

    bool has_heard(const Peer& peer) const { return peer.answered_serial > after_serial; }
  };

  Instant leases_from;      // No member that was passed over has a lease from later than this.
  std::vector<Peer> peers;  // Best ranked first.
  std::size_t active = 0;   // So many of them get every round.
  std::uint64_t beat = 0;
  std::uint64_t committed_beat = 0;
  std::uint64_t serial = 0;
  std::optional<Commit> pending;
  std::optional<Instant> last_commit_started;  // Empty until the epoch's first commit.
  Instant last_proposed;
  Instant drafted_at;  // Or proposed.
  Coded coded;         // Of the last proposal.
  Instant polled_at{-1h};
  Instant confirmed_at{-1h};      // When the latest poll or commit that a quorum has answered was sent.
  Instant far_confirmed_at{-1h};  // The same for one that said `far`.
  Duration confirmed_in{};        // From the start of the latest commit that has been.
  Duration echoed_in{};           // The latest poll that a quorum has answered.
  Duration quickest = 1h;         // Of all polls and commits. It stands for the way, without queues or disks.
  bool far = false;               // For this beat.
  Instant progressed_at;
  std::optional<Handing> handing;
  Instant plan_at;
  std::size_t invitations = 0;  // Since the last move, so that each candidate gets its turn.
  std::optional<Peer> accepted;
  std::optional<RollCall> roll_call;
  Version announced;  // The epoch's first, or the latest to change the membership or the charter.
  std::optional<Version> unpublished;     // It has flags, decisions or audit that a bare majority could miss.
  Instant publish_from;                   // Until then no node is asked for its sake.
  std::optional<Instant> majority_since;  // These two as in Following.
  std::optional<Instant> quorum_since;
  bool awaits_grant = false;     // Of its vouch's epoch, by the panel.
  bool has_twin_roster = false;  // A node has another roster of this generation, as old disks can cause.
};

}  // namespace harborline::replica

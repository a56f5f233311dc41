// Where a leader wants its region's leadership and replicas to go next.
#pragma once

#include "replica/messages.h"

namespace harborline::replica {

// What a leader knows of one follower.
struct Peer {
  NodeId node{};
  std::optional<Version> version;
  std::uint64_t beat = 0;           // The latest that it has synced.
  std::uint64_t serial = 0;         // Of the latest Append to it.
  std::optional<Instant> asked_at;  // While that is unanswered.
  Instant remind_at;
  Fitness fitness{};
  Instant last_well;                    // When it last answered with a sound disk.
  std::optional<Instant> steady_since;  // Every answer since then was prompt and fit.

  void answered(const Ack& ack, Instant now);
  bool is_answering(Instant now) const;
  bool is_steady(Instant now) const;
  bool is_lost(Instant now) const;
};

// A change of membership that is worth making.
struct Move {
  std::optional<NodeId> leaving;
  std::vector<NodeId> candidates;  // Best first. Empty if the region shrinks.
};

// A node's place in `preferred`, or its size if the node isn't there.
std::uint32_t rank_of(NodeId node, const std::vector<NodeId>& preferred);

// The follower that should lead instead. A leader that `must_go` settles for any that answers.
std::optional<NodeId> choose_successor(NodeId leader, bool must_go, const std::vector<Peer>& peers,
                                       const std::vector<NodeId>& preferred, Instant now);

// Restoring a lost replica comes before moving a sound one. The leader never leaves: it hands over first.
std::optional<Move> choose_move(NodeId leader, const std::vector<Peer>& peers,
                                const std::vector<NodeId>& preferred, Instant now);

}  // namespace harborline::replica

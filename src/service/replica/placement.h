// Where a leader wants its region's leadership and replicas to go next.
#pragma once

#include "base/spread.h"
#include "replica/peer.h"

namespace harborline::replica {

// A change of membership that is worth making.
struct Move {
  std::optional<NodeId> leaving;
  std::optional<NodeId> joining;
  bool can_wait =
      false;  // It only improves the spread, and with a node that the cluster file doesn't prefer.
};

// The nodes that a region may move to.
struct Choice {
  RegionId region;
  const std::vector<NodeId>& preferred;
  const Layout& layout;
};

// A node's place in `preferred`, or its size if the node isn't there.
std::uint32_t rank_of(NodeId node, const std::vector<NodeId>& preferred);

// The follower that should lead instead. A leader that `must_go` settles for any that answers.
std::optional<NodeId> choose_successor(NodeId leader, bool must_go, const std::vector<Peer>& peers,
                                       const std::vector<NodeId>& preferred, Instant now);

// The moves of which any one would do next, best first, and at most one for each node that might join.
// Restoring a lost replica comes before moving a sound one. The leader never leaves: it hands over first.
std::vector<Move> choose_moves(NodeId leader, const std::vector<Peer>& peers, const Choice& choice,
                               Instant now);

// A leader learns who is alive only by inviting, so each of the moves has its turn. There is at least one.
const Move& move_in_turn(std::span<const Move> moves, std::size_t turn);

}  // namespace harborline::replica

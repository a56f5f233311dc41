// Where a leader wants its region's leadership and replicas to go next.
#pragma once

#include "replica/peer.h"

namespace harborline::replica {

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

// Who holds a region. It is part of the replicated state.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

namespace harborline::replica {

inline constexpr std::size_t kReplicas = 3;

// Counts a region's finished changes of membership. One generation never names two rosters.
using Generation = std::uint64_t;

// A node that leaves and returns has a new seat, so nothing that it said or stored in the old one counts.
struct Seat {
  NodeId node{};
  Generation since = 0;

  bool operator==(const Seat&) const = default;
  void fields(auto& io) { io(node, since); }
};

struct Roster {
  Generation generation = 0;
  std::vector<Seat> seats;  // Empty when a node knows nothing of the region.

  std::optional<Seat> seat_of(NodeId node) const;
  std::vector<NodeId> nodes() const;
  bool is_newer_than(const Roster& other) const;
  bool is_well_formed() const;

  void fields(auto& io) { io(generation, seats); }
};

// With one side empty, the region grows or shrinks.
struct Replacement {
  std::optional<NodeId> leaving;
  std::optional<NodeId> joining;

  void fields(auto& io) { io(leaving, joining); }
};

struct Membership {
  Roster roster;
  std::optional<Replacement> replacement;  // Begun, and not yet done.

  // The seated nodes, less one that is leaving. A majority is any two of them, or a sole one.
  bool is_voter(NodeId node) const;
  std::vector<NodeId> voters_besides(NodeId node) const;
  // The next generation, in which the replacement is done.
  Membership done() const;
  bool is_well_formed() const;

  void fields(auto& io) { io(roster, replacement); }
};

}  // namespace harborline::replica

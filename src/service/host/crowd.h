#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>

#include "host/context.h"

namespace harborline::host {

// Decides which node each of a region's vehicles sends to. That is the leader, until they are more than its
// machine has packets for. Two of the region's spares then front for half of them each. The followers are
// left out of it, since a takeover needs all of a small machine.
class Crowd {
 public:
  explicit Crowd(Context& context) : context_(context) {}

  // Call it each round, and before a frame is answered. `own` is the region's route, with this node as its
  // leader.
  void arrange(Route own, std::size_t dossiers, bool trusted, Instant now);
  void on_enlisted(NodeId node, bool has_room, Instant now);
  void heard(NodeId node, Instant now);
  // Vehicles that appear together are a crowd before their dossiers have come.
  void count(VehicleId vehicle) { in_this_round_.insert(vehicle); }

  // Its `leader` is the node to send to, and its members are those to try after that.
  const Route& route_of(VehicleId vehicle) const;
  std::size_t vehicles() const { return vehicles_; }
  bool gathered() const { return gathered_; }

 private:
  static constexpr std::size_t kHalves = 2;

  struct Spare {
    Instant heard;
    bool has_room = true;
  };

  void recruit(const std::vector<NodeId>& spares, Instant now);
  void choose_fronts(const std::vector<NodeId>& spares, Instant now);
  Route route_of_half(std::size_t half, bool trusted) const;

  Context& context_;
  std::size_t vehicles_ = 0;
  bool gathered_ = false;
  absl::flat_hash_set<VehicleId> in_this_round_;
  std::size_t in_last_round_ = 0;
  Instant round_ends_;
  Route own_;
  std::map<NodeId, Spare> asked_;
  Instant next_recruit_;
  std::array<std::optional<NodeId>, kHalves> fronts_;
  std::optional<NodeId> reserve_;
  std::array<Route, kHalves> routes_;  // While it has a front.
};

}  // namespace harborline::host

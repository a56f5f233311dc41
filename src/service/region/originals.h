#pragma once

#include <functional>

#include "base/ids.h"
#include "base/state.h"
#include "model/original.h"

namespace harborline::region {

// Which signed messages a region has stored. Each has a key of its own, so that two flags or two gateways
// store it once.
class Originals {
 public:
  // Of one vehicle. It is room for about ten flags, and bounds what a gateway can make a region store.
  static constexpr std::size_t kMostBytes = 512 << 10;

  Originals() = default;
  explicit Originals(const State& synced);

  // True if it is synced, or has no room.
  bool keep(VehicleId vehicle, const Original& original);
  bool has_any(VehicleId vehicle) const { return entries_.contains(vehicle); }
  // Lets go of the vehicle's, by their dates.
  void drop_if(VehicleId vehicle, const std::function<bool(WallTime)>& is_unwanted);
  void prepare_sync(Changes& out);
  void synced() { synced_ = prepared_; }

 private:
  struct Entry {
    WallTime date;
    std::size_t bytes = 0;
    std::uint64_t sync = 0;  // That stores it.
  };

  std::map<VehicleId, std::map<std::uint64_t, Entry>> entries_;  // By a hash of the value.
  Changes changes_;
  std::uint64_t prepared_ = 0;
  std::uint64_t synced_ = 0;
};

}  // namespace harborline::region

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "base/ids.h"
#include "custody/limits.h"

namespace harborline::custody {

// Where dossiers went lately. Only a hint, so it isn't stored.
class Departures {
 public:
  void add(VehicleId vehicle, RegionId to, Instant now) {
    if (by_age_.size() == kMaxRemembered) drop_oldest();
    latest_[vehicle] = {to, now};
    by_age_.emplace_back(vehicle, now);
  }

  std::optional<RegionId> find(VehicleId vehicle) const {
    const auto found = latest_.find(vehicle);
    if (found == latest_.end()) return std::nullopt;
    return found->second.to;
  }

  void expire(Instant now) {
    while (!by_age_.empty() && now - by_age_.front().second >= kRememberFor) drop_oldest();
  }

 private:
  struct Departure {
    RegionId to{};
    Instant at;
  };

  void drop_oldest() {
    const auto [vehicle, at] = by_age_.front();
    by_age_.pop_front();
    const auto found = latest_.find(vehicle);
    if (found != latest_.end() && found->second.at == at) latest_.erase(found);
  }

  absl::flat_hash_map<VehicleId, Departure> latest_;
  std::deque<std::pair<VehicleId, Instant>> by_age_;
};

}  // namespace harborline::custody

#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::broadcast {

// Gateways with different lists publish side by side, and may have vehicles in common. So each says whose
// topics it has taken, and leaves alone those of others. It has no I/O and no clock.
class Claims {
 public:
  struct Notice {
    std::uint64_t duty = 0;  // Of two that take a vehicle at once, the lower keeps it.
    std::vector<VehicleId> vehicles;

    void fields(auto& io) { io(duty, vehicles); }
  };

  explicit Claims(std::uint64_t duty) : duty_(duty) {}

  void hear(const Notice& notice, Instant now) {
    if (notice.duty == duty_) return;
    for (const VehicleId vehicle : notice.vehicles) {
      if (notice.duty < duty_) own_.erase(vehicle);
      if (others_.size() < kMostOfOthers) others_[vehicle] = now;
    }
  }

  // Takes those that it can, and lets go of all others.
  Notice claim(std::vector<VehicleId> wanted, Instant now) {
    absl::erase_if(others_, [=](const auto& other) { return now - other.second > kLasts; });
    std::erase_if(wanted, [this](VehicleId one) { return others_.contains(one) && !own_.contains(one); });
    absl::flat_hash_map<VehicleId, Instant> kept;
    for (const VehicleId vehicle : wanted) kept[vehicle] = own_.try_emplace(vehicle, now).first->second;
    own_ = std::move(kept);
    return {duty_, std::move(wanted)};
  }

  // Of a scene that was asked for then.
  bool may_publish(VehicleId vehicle, Instant asked) const {
    const auto own = own_.find(vehicle);
    return own != own_.end() && asked >= own->second + kHeardWithin;
  }

 private:
  // Longer suits a slower broker, and puts off each vehicle's first scene.
  static constexpr Duration kHeardWithin = 100ms;
  static constexpr Duration kLasts = 350ms;  // Three notices.
  static constexpr std::size_t kMostOfOthers = 1 << 20;

  std::uint64_t duty_;
  absl::flat_hash_map<VehicleId, Instant> own_;     // Since when.
  absl::flat_hash_map<VehicleId, Instant> others_;  // When last heard.
};

}  // namespace harborline::broadcast

// The walls round one vehicle, kept from report to report, since the map's grid has left the cache by then.
#pragma once

#include <optional>
#include <vector>

#include "city/city.h"

namespace harborline::trust {

class StandingWalls {
 public:
  // All that come within `range_m` of the place, and some farther ones. The range must not change.
  std::span<const Wall> near(const City& city, Vec2 place, float range_m, Levels on) {
    if (!from_ || norm_squared(*from_ - place) > kStandM * kStandM || on != on_) {
      from_ = place;
      on_ = on;
      walls_.clear();
      city.walls_near(place, range_m + kStandM, walls_, on);
    }
    return walls_;
  }
  void expect() const { hint_items(walls_); }

 private:
  // The map is searched again once the vehicle has gone this far. More shades more far walls.
  static constexpr float kStandM = 6;

  std::vector<Wall> walls_;
  std::optional<Vec2> from_;
  Levels on_ = kGround;
};

}  // namespace harborline::trust

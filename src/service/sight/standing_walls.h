// The walls round one vehicle, kept from report to report, since the map's grid has left the cache by then.
#pragma once

#include <optional>
#include <vector>

#include "city/city.h"
#include "sight/examination.h"
#include "sight/shadows.h"

namespace harborline::sight {

class StandingWalls {
 public:
  // Adds those on the vehicle's level to the shadows, less what it shows that it sees through: the map may
  // have a building that is gone.
  void add_to(Shadows& shadows, const City& city, const Examination& examination, Levels on);
  void expect() const { hint_items(walls_); }

 private:
  // A confirmed object that the vehicle lists well behind a wall.
  struct Opening {
    ObjectId object{};
    Vec2 sensor, offset, margin;  // The last reaches from the object's centre to its left.
    float listed_s = 0;
    float unlisted_s = 0;
  };

  void find_openings(const Examination& examination);

  std::vector<Opening> openings_;
  float unsearched_s_ = 0;
  std::vector<Wall> walls_;
  std::optional<Vec2> from_;
  Levels on_ = kGround;
};

}  // namespace harborline::sight

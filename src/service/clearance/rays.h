// Where a person would show from one sensor: along each heading, a bit for each step of range. Offsets are
// from the sensor, as east and north.
#pragma once

#include "clearance/cells.h"

namespace harborline::clearance {

// Upright things that cast shadows, in columns.
struct Screens {
  std::vector<float> from_x, from_y, to_x, to_y;
  std::vector<float> height_m;
  std::vector<float> depth_m;  // How far it may reach behind its line. It is negative for a mapped barrier.

  std::size_t size() const { return height_m.size(); }
  void resize(std::size_t count);
};

class Rays {
 public:
  static constexpr int kRays = kDirections.size();
  static constexpr int kSteps = 32;
  static constexpr float kStepM = 1.375F;
  static constexpr float kLongestM = kSteps * kStepM;

  // All shows that is between the two ranges, and within so many rays of `ahead`.
  Rays(float from_m, float to_m, Heading ahead, int half_field);

  // A cell is judged by its middle, so each shadow is then widened by a part of one.
  void shade(const Screens& screens, float sensor_height_m);
  // Each of as many equal sectors, from north, ends at its range.
  void shorten(std::span<const float> ranges_m);

  bool shows(Heading heading, float range_m) const {
    return range_m < kLongestM &&
           (open_[heading] >> static_cast<int>(std::max(range_m, 0.0F) / kStepM) & 1) != 0;
  }
  // The cells whose middles show. The sensor is at `cells`.
  Patch patch(Vec2 cells) const;

 private:
  std::array<std::uint32_t, kRays> open_;
};

}  // namespace harborline::clearance

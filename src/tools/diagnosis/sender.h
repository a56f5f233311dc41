#pragma once

#include <vector>

#include "model/report.h"

namespace harborline::diagnosis {

// A sender at 1 Hz is still followed, and a thinned list names each object again within this.
inline constexpr Duration kMemory = 1250ms;
// A position drifts slowly, so a short drive is one sample of it. One vehicle in 5,000 is this far out.
inline constexpr float kLeastSigmas = 3.75F;

// Among thousands of vehicles some are that far out, for a while. So an error that a drift could give is no
// fault until it has outlasted one, over about 20 s of looks, or has turned with the vehicle.
inline bool may_be_a_drift(float error_m, float sigma_m, float looks) {
  constexpr float kMostSigmas = 6;
  constexpr float kLongestLooks = 40;
  return std::abs(error_m) < kMostSigmas * sigma_m && looks < kLongestLooks;
}

// One report, placed on a plane.
struct Fix {
  Report report;
  Vec2 position;
  float north_deg = 0;  // True north on the plane.
  std::size_t plane = 0;
  // For each object that is given no velocity: how it has moved over the ground since the report before.
  std::vector<std::optional<Vec2>> drifts;
};

// What a vehicle or a roadside sensor has said lately.
struct Sender {
  const Fix& latest() const { return recent.back(); }

  std::vector<Fix> recent;  // Oldest first, over kMemory. Empty once it has fallen silent.
  WallTime arrived;
  // By true north. Where it moves, these come from its positions, as its heading and speed may be wrong.
  Vec2 velocity;
  std::optional<float> course_deg;
  Station station = Station::kVehicle;
  bool thinned = false;
};

}  // namespace harborline::diagnosis

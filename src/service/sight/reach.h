// The range and field of view that a vehicle answers for.
#pragma once

#include <optional>
#include <span>

#include "model/report.h"
#include "sight/bearing.h"

namespace harborline::sight {

// An object that the vehicle listed.
struct Listed {
  Vec2 offset;
  float radius_m = 0;
  bool confirmed = false;  // Another vehicle sees it too.
};

struct Reach {
  float range_m = 0;
  float listed_m = 0;  // To its second farthest object, so that one stray sighting decides nothing.
  Bearing ahead = 0;
  float half_fov_deg = 180;

  // How far inside the field of view the place lies. Negative outside it.
  float inside_deg(Vec2 offset) const;
};

// What a vehicle has lately shown that it can do. Both fade as it reports.
struct Precedent {
  float confirmed_m = 0;  // How far it has seen what others see.
  float listed = 0;       // The length of its list.
};

// What the report claims, widened to the enrolled profile and to all that the vehicle goes on seeing. `ahead`
// is its heading, if it knows one.
Reach reach_of(const Report& report, const SensorProfile& profile, std::optional<Vec2> ahead,
               std::span<const Listed> listed, float step_s, Precedent& precedent);

}  // namespace harborline::sight

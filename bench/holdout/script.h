// The lies that this model can tell.
#pragma once

#include <string_view>

#include "holdout/body.h"

namespace harborline::holdout {

enum class Rhythm : std::uint8_t { kSteady, kHalfTime, kOnceASecond };

struct Script {
  std::string_view name;
  LieKind kind{};
  ObjectClass target{};
  float nearest_m = 5;   // The target is this far from the liar when the lie begins,
  float farthest_m = 0;  // and the lie ends when it is farther than this.
  Rhythm rhythm = Rhythm::kSteady;
  bool at_handoff = false;  // The liar is about to change region.
  float least_shift_m = 2.5F;
  float most_shift_m = 4;
  float duration_s = 8;
};

inline constexpr std::array kScripts{
    Script{"hidden_truck", LieKind::kHidden, ObjectClass::kTruck, 5, 50},
    Script{"phantom_pedestrian", LieKind::kPhantom, ObjectClass::kPedestrian, 10, 70},
    Script{"moved_car", LieKind::kMoved, ObjectClass::kCar, 5, 50},
    Script{"flashed_phantom", LieKind::kPhantom, ObjectClass::kPedestrian, 10, 70, Rhythm::kOnceASecond},
    Script{"hidden_near_car", LieKind::kHidden, ObjectClass::kCar, 5, 25},
    Script{"hidden_near_pedestrian", LieKind::kHidden, ObjectClass::kPedestrian, 5, 25},
    Script{"resized_car", LieKind::kResized, ObjectClass::kCar, 5, 50},
    Script{"reclassified_car", LieKind::kReclassified, ObjectClass::kCar, 5, 50},
    Script{"half_time_hidden_truck", LieKind::kHidden, ObjectClass::kTruck, 5, 50, Rhythm::kHalfTime},
    Script{"half_time_phantom", LieKind::kPhantom, ObjectClass::kPedestrian, 10, 70, Rhythm::kHalfTime},
    Script{.name = "omitted_once_a_second",
           .kind = LieKind::kHidden,
           .target = ObjectClass::kTruck,
           .farthest_m = 50,
           .rhythm = Rhythm::kOnceASecond,
           .duration_s = 20},
    Script{"hidden_truck_at_handoff", LieKind::kHidden, ObjectClass::kTruck, 5, 50, Rhythm::kSteady, true},
    Script{"phantom_at_handoff", LieKind::kPhantom, ObjectClass::kPedestrian, 10, 70, Rhythm::kSteady, true},
    Script{"hidden_far_car", LieKind::kHidden, ObjectClass::kCar, 30, 50},
    Script{"hidden_far_pedestrian", LieKind::kHidden, ObjectClass::kPedestrian, 27, 40},
    Script{.name = "nudged_car",
           .kind = LieKind::kMoved,
           .target = ObjectClass::kCar,
           .farthest_m = 50,
           .least_shift_m = 1,
           .most_shift_m = 1.5F},
};

}  // namespace harborline::holdout

// What troubles a run's sensors, apart from their own faults.
#pragma once

#include "raycast/sight.h"

namespace harborline::raycast {

struct Climate {
  enum Kind : std::uint8_t { kRain, kFog, kFogBanks, kNight, kLowSun, kFine };

  // From 0 to 1.
  float strength(int frame) const;
  // The share of a target's signal that gets through to the sensor on `own`.
  float transmission(int frame, const Make& make, const Box& own, const Box& target) const;
  // At which half of a car's does, for a sensor that measures the air around it.
  float felt_range_m(int frame, const Make& make, Vec2 place) const;

  Kind kind = kFine;
  float from_s = 0;
  float until_s = 0;
  float onset_s = 1;
  float reach_m = 0;
  bool echoes = false;  // Satellites' signals bounce, so that positions jump by metres and stay there.
};

}  // namespace harborline::raycast

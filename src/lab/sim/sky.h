// What the weather and the buildings' echoes do to sensors at one instant.
#pragma once

#include "sim/body.h"
#include "sim/scenario.h"

namespace harborline::sim {

// A sensor loses each object at a dimness of its own, within this of 1.
inline constexpr float kDimnessSpread = 0.25F;

// The share of a line of sight that lies in drifting banks of fog, about 80 m across.
float share_in_banks(Vec2 from, Vec2 way, float second);

// From 0 in the open to 1 where satellites' signals bounce most. About a third of a city is above 0.
float canyon_depth(Vec2 place);

class Sky {
 public:
  Sky() = default;
  Sky(const std::vector<WeatherSpec>& spells, float second);

  // An object's distance, as a share of that at which the weather hides it from such a sensor.
  float dimness(SensorKind sensor, const Body& viewer, const Body& object) const;
  // How far such a sensor would say that it sees.
  float own_range_m(SensorKind sensor, Vec2 place) const;
  // From 0 to 1.
  float wetness() const { return wetness_; }

 private:
  float second_ = 0;
  bool is_fine_ = true;
  float wetness_ = 0;
  std::array<float, kWeatherNames.size()> per_m_{};  // One over the reach in each kind of weather.
};

}  // namespace harborline::sim

#include "evaluate/conditions.h"

#include <algorithm>

#include "sim/random.h"

namespace harborline::evaluate {

std::optional<sim::WeatherSpec> spell_of(std::string_view conditions, std::uint64_t seed, double duration_s) {
  constexpr std::array<float, sim::kWeatherNames.size()> kLeastReachM{45, 15, 15, 15, 12};
  const auto* name = std::ranges::find(sim::kWeatherNames, conditions);
  if (name == sim::kWeatherNames.end()) return std::nullopt;
  const auto kind = static_cast<sim::WeatherKind>(name - sim::kWeatherNames.begin());
  sim::Random random(seed, sim::Stream::kDistrict, kind);
  const auto run_s = static_cast<float>(duration_s);
  return {{.kind = kind,
           .start_s = random.uniform(0.02F, 0.12F) * run_s,
           .duration_s = random.uniform(0.8F, 1.2F) * run_s,
           .onset_s = random.uniform(0.05F, 0.2F) * run_s,
           .reach_m = random.uniform(1, 2.5F) * kLeastReachM[raw(kind)]}};
}

raycast::Climate climate_of(const sim::WeatherSpec& spell) {
  return {static_cast<raycast::Climate::Kind>(spell.kind), spell.start_s, spell.start_s + spell.duration_s,
          spell.onset_s, spell.reach_m};
}

void impose(std::string_view conditions, sim::Scenario& scenario) {
  if (const auto spell = spell_of(conditions, scenario.seed, scenario.duration_s))
    scenario.weather = {*spell};
  if (conditions == "canyon") {
    scenario.sensors.canyon_error_m = 1.5F;
    for (sim::SensorSpec& make : scenario.makes) make.canyon_error_m = 3;
  } else if (conditions == "jam") {
    scenario.grid.spacing_m = 260;
    scenario.traffic.unconnected = scenario.traffic.connected;
    scenario.traffic.truck_share = 0.25F;
  } else if (conditions == "yard") {
    scenario.grid.spacing_m = 200;
    scenario.traffic.connected = 0;
    scenario.yard = {.length_m = 110, .width_m = 55, .connected = 150, .unconnected = 25, .pedestrians = 110};
  }
}

}  // namespace harborline::evaluate

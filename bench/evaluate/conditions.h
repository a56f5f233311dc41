// What a mixed fleet drives through.
#pragma once

#include "raycast/climate.h"
#include "sim/scenario.h"

namespace harborline::evaluate {

inline constexpr auto kConditions = std::to_array<std::string_view>(
    {"fine", "rain", "fog", "fog_banks", "night", "low_sun", "canyon", "lossy", "jam", "yard"});

// The weather, if the conditions name one. It comes down in mid-drive, and the seed draws when and how
// thickly.
std::optional<sim::WeatherSpec> spell_of(std::string_view conditions, std::uint64_t seed, double duration_s);

raycast::Climate climate_of(const sim::WeatherSpec& spell);

void impose(std::string_view conditions, sim::Scenario& scenario);

}  // namespace harborline::evaluate

// The city and the traffic that a scenario generates.
#pragma once

#include <memory>

#include "city/city.h"
#include "sim/street_plan.h"

namespace harborline::sim {

// It is the same for every seed.
City grid_city(const Scenario& scenario);

// Whether a road runs to each end of each of the grid's streets.
bool has_streets_of(const City& city, const GridSpec& grid);

// Already flowing and queueing at its first step.
std::unique_ptr<Traffic> grid_traffic(const Scenario& scenario, const City& city, const StreetPlan& plan,
                                      std::uint64_t seed);

}  // namespace harborline::sim

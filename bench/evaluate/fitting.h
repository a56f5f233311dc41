// Feeds generated traffic to `calibrate`.
#pragma once

#include <functional>

#include "evaluate/cache.h"
#include "judge/sensor_model.h"

namespace harborline::evaluate {

// A recording with no truth in it. It lasts as long as the call that it is passed to.
struct Traffic {
  const City& city;
  // Hands over every report, in order of arrival.
  std::function<void(const std::function<void(RecordedReport)>&)> for_each_report;
};

// Short honest recordings for the default model. Each has a town and a make of its own, from the simulator,
// flatland and raycast in turn. `research_share` of them have research-grade sensors.
std::vector<Order> training_orders(std::uint64_t first_seed, std::size_t count, double duration_s,
                                   float research_share);

// Visits each order's traffic, with its index, on up to `cores` threads at once.
void for_each_traffic(std::span<const Order> orders, const Cache& cache, int cores,
                      const std::function<void(std::size_t, const Traffic&)>& visit);

// What `calibrate` fits to each order's traffic. A model in the cache is used, unless `refit` is set.
std::vector<judge::SensorModel> fitted_models(std::span<const Order> orders, const Cache& cache, int cores,
                                              bool refit);

}  // namespace harborline::evaluate

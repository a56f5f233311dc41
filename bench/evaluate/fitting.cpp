#include "evaluate/fitting.h"

#include <fmt/format.h>

#include "base/file.h"
#include "calibrate/self_check.h"
#include "evaluate/parallel.h"
#include "judge/sensor_model_file.h"
#include "sim/random.h"

namespace harborline::evaluate {
namespace {

judge::SensorModel fit(const Traffic& traffic) {
  return calibrate::calibrate_and_check(traffic.city, traffic.for_each_report).calibration.model;
}

// The other generators draw a town for each seed. This does the same for the simulator.
std::string varied_streets(sim::Random& random) {
  const float density = random.uniform(0.45F, 1);
  return fmt::format(
      "city.lanes = {}\ntraffic.truck_share = {}\ntraffic.connected = {}\ntraffic.unconnected = {}",
      random.chance(0.5F) ? 2 : 3, random.uniform(0.06F, 0.3F), static_cast<int>(125 * density),
      static_cast<int>(52 * density));
}

}  // namespace

std::vector<Order> training_orders(std::uint64_t first_seed, std::size_t count, double duration_s,
                                   float research_share) {
  constexpr std::array kSources{Source::kSimulator, Source::kFlatland, Source::kRaycast};
  std::vector<Order> orders;
  for (std::uint64_t seed = first_seed; orders.size() < count; ++seed) {
    sim::Random random(seed);
    orders.push_back({.source = kSources[orders.size() % kSources.size()],
                      .research = random.chance(research_share),
                      .seed = seed,
                      .make_seed = seed,
                      .duration_s = duration_s,
                      .settings = {varied_streets(random)},
                      .true_objects = false});
  }
  return orders;
}

void for_each_traffic(std::span<const Order> orders, const Cache& cache, int cores,
                      const std::function<void(std::size_t, const Traffic&)>& visit) {
  in_parallel(orders.size(), cores, [&](std::size_t index) {
    const std::unique_ptr<Recording> recording = cache.open(orders[index]);
    bool played = false;
    const auto for_each_report = [&](const std::function<void(RecordedReport)>& take) {
      const std::unique_ptr<Recording> again =
          std::exchange(played, true) ? cache.open(orders[index]) : nullptr;
      TruthFrame truth;
      for (std::vector<RecordedReport> reports; (again ? again : recording)->advance(truth, reports);)
        for (RecordedReport& report : reports) take(std::move(report));
    };
    visit(index, {recording->city(), for_each_report});
  });
}

std::vector<judge::SensorModel> fitted_models(std::span<const Order> orders, const Cache& cache, int cores,
                                              bool refit) {
  std::vector<judge::SensorModel> models(orders.size());
  in_parallel(orders.size(), cores, [&](std::size_t index) {
    const std::filesystem::path path = cache.folder / (orders[index].key() + ".json");
    if (!cache.folder.empty() && !refit && std::filesystem::exists(path)) {
      models[index] = judge::read_sensor_model(path);
      return;
    }
    for_each_traffic(orders.subspan(index, 1), cache, 1,
                     [&](std::size_t /*only*/, const Traffic& traffic) { models[index] = fit(traffic); });
    if (cache.folder.empty()) return;
    OutputFile file(path);
    file.write(judge::to_json(models[index]));
    file.flush();
  });
  return models;
}

}  // namespace harborline::evaluate

#include "sim/world.h"

#include "base/error.h"
#include "city/city_file.h"
#include "sim/district.h"
#include "sim/grid_city.h"

namespace harborline::sim {

City city_of(const Scenario& scenario) {
  return scenario.trace ? read_city(scenario.trace->city) : grid_city(scenario);
}

struct World::State {
  Scenario scenario;
  WorldOptions options;
  City city;
  std::deque<District> districts;
  std::vector<Workspace> workspaces;
  std::vector<RecordedReport> in_flight;
  std::int64_t step = 0;
};

World::World(const Scenario& scenario, const WorldOptions& options)
    : state_(new State{scenario, options, options.city ? *options.city : city_of(scenario)}) {
  if (options.city && !scenario.trace && !has_streets_of(*options.city, scenario.grid)) {
    throw Error("the city at hand is not the scenario's: `harborline simulate --city` writes that");
  }
  for (int index = 0; index < scenario.grid.districts; ++index) {
    if (!District::concerns(options.shard, index, scenario.grid.districts)) continue;
    state_->districts.emplace_back(state_->scenario, state_->city, index, state_->options);
  }
  for (int thread = 0; thread < std::max(1, options.threads); ++thread)
    state_->workspaces.emplace_back(state_->city);
}

World::~World() = default;

const City& World::city() const { return state_->city; }

bool World::advance(Step& step) {
  State& state = *state_;
  if (kTruthStep * state.step >= from_seconds(state.scenario.duration_s)) return false;
  step.truth = {.time = state.options.start + kTruthStep * state.step};
  if (state.options.true_objects) step.truth.objects.emplace();
  step.slips.clear();
  for (District& district : state.districts) {
    if (!district.advance(state.step, state.workspaces, step.truth, state.in_flight)) return false;
    district.append_slips(step.slips);
  }
  ++state.step;

  // Sorting the times and not the reports moves each report once.
  std::vector<std::pair<WallTime, std::size_t>> order;
  order.reserve(state.in_flight.size());
  for (std::size_t index = 0; index < state.in_flight.size(); ++index) {
    order.emplace_back(state.in_flight[index].arrives, index);
  }
  std::ranges::sort(order);
  step.reports.clear();
  std::vector<RecordedReport> later;
  for (const auto& [arrives, index] : order) {
    (arrives < step.truth.time + kTruthStep ? step.reports : later)
        .push_back(std::move(state.in_flight[index]));
  }
  state.in_flight.assign(std::make_move_iterator(later.begin()), std::make_move_iterator(later.end()));
  return true;
}

}  // namespace harborline::sim

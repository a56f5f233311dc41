#include "evaluate/recording.h"

#include <utility>

#include "base/error.h"
#include "city/city_file.h"
#include "flatland/world.h"
#include "holdout/world.h"
#include "raycast/world.h"
#include "records/report_writer.h"
#include "records/truth_file.h"
#include "sim/world.h"

namespace harborline::evaluate {
namespace {

// A lie begins within the first part of a run, so that the rest gives it time.
constexpr float kLieSpreadShare = 0.3F;
constexpr float kLongestLieS = 20;

std::filesystem::path scenarios() { return std::filesystem::path(HARBORLINE_SOURCE_DIR) / "scenarios"; }

// One junction's worth of streets.toml. More, smaller runs meet more families of sensor.
sim::Scenario quarter_of_streets() {
  sim::Scenario scenario = sim::load_scenario(scenarios() / "streets.toml");
  const int junctions = std::exchange(scenario.grid.columns, 1) * std::exchange(scenario.grid.rows, 1);
  scenario.traffic.connected /= junctions;
  scenario.traffic.unconnected /= junctions;
  return scenario;
}

sim::LiarSpec liar_called(const std::string& script) {
  return sim::load_scenario(scenarios() / "liars" / (script + ".toml")).liars.at(0);
}

// Casts the scripts in turn, from a place in the list that the seed decides, until there are enough liars.
void cast_liars(const Order& order, sim::Scenario& scenario) {
  auto left = static_cast<int>(order.liar_share * static_cast<float>(scenario.traffic.connected));
  for (std::size_t turn = order.seed * 17; left > 0 && !order.scripts.empty(); ++turn) {
    const std::string& script = order.scripts[turn % order.scripts.size()];
    sim::LiarSpec liar = liar_called(script);
    liar.name = script;
    liar.count = 1;
    liar.spread_s = std::min(liar.spread_s, kLieSpreadShare * static_cast<float>(order.duration_s));
    liar.duration_s = std::min(liar.duration_s, kLongestLieS);

    left -= 1 + liar.accomplices;
    scenario.liars.push_back(liar);
  }
}

sim::Scenario scenario_for(const Order& order) {
  sim::Scenario scenario =
      order.intersection ? sim::load_scenario(scenarios() / "intersection.toml") : quarter_of_streets();
  scenario.seed = order.seed;
  scenario.duration_s = order.duration_s;
  if (order.grade == holdout::Grade::kResearch)
    scenario.sensors.best_grade = scenario.sensors.worst_grade = 1;
  cast_liars(order, scenario);
  return scenario;
}

holdout::Plan plan_for(const Order& order) {
  holdout::Plan plan{order.seed, order.make_seed, order.grade, order.duration_s};
  if (order.scripts.empty()) return plan;
  plan.liar_share = order.liar_share;
  std::erase_if(plan.scripts, [&](const holdout::Script& script) {
    return std::ranges::count(order.scripts, script.name) == 0;
  });
  if (plan.scripts.empty()) throw Error("the held-out model has no lie called {}", order.scripts.front());
  return plan;
}

class Simulated final : public Recording {
 public:
  explicit Simulated(const Order& order) : world_(scenario_for(order)) {}

  const City& city() const override { return world_.city(); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    sim::Step step;
    if (!world_.advance(step)) return false;
    truth = std::move(step.truth);
    reports = std::move(step.reports);
    return true;
  }

 private:
  sim::World world_;
};

class HeldOut final : public Recording {
 public:
  explicit HeldOut(const Order& order) : world_(plan_for(order)) {}

  const City& city() const override { return world_.city(); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    return world_.advance(truth, reports);
  }

 private:
  holdout::World world_;
};

template <class World>
class Explained final : public Recording {
 public:
  explicit Explained(const Order& order)
      : world_({order.seed, order.make_seed, order.grade == holdout::Grade::kResearch, order.duration_s,
                order.scripts, order.scripts.empty() ? 0 : order.liar_share}) {}

  const City& city() const override { return world_.city(); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    return world_.advance(truth, reports);
  }
  std::string describe() const override { return world_.describe(); }
  std::string explain(VehicleId vehicle, Vec2 place) const override { return world_.explain(vehicle, place); }

 private:
  World world_;
};

}  // namespace

std::unique_ptr<Recording> make_recording(const Order& order) {
  if (order.source == Source::kSimulator) return std::make_unique<Simulated>(order);
  if (order.source == Source::kFlatland) return std::make_unique<Explained<flatland::World>>(order);
  if (order.source == Source::kRaycast) return std::make_unique<Explained<raycast::World>>(order);
  return std::make_unique<HeldOut>(order);
}

std::vector<std::string> scripts_of(Source source) {
  std::vector<std::string> names;
  if (source == Source::kHeldOut) {
    for (const holdout::Script& script : holdout::kScripts) names.emplace_back(script.name);
  } else if (source == Source::kFlatland) {
    names.assign(flatland::kScriptNames.begin(), flatland::kScriptNames.end());
  } else if (source == Source::kRaycast) {
    names.assign(raycast::kScriptNames.begin(), raycast::kScriptNames.end());
  } else {
    for (const auto& file : std::filesystem::directory_iterator(scenarios() / "liars"))
      names.push_back(file.path().stem());
    // One junction's streets have no boundary in mid-street to weave across.
    std::erase_if(names,
                  [](const std::string& name) { return liar_called(name).cast != sim::Cast::kAnyone; });
  }
  std::ranges::sort(names);
  return names;
}

void write_recording(const Order& order, const std::filesystem::path& folder) {
  const std::unique_ptr<Recording> recording = make_recording(order);
  std::filesystem::create_directories(folder);
  write_city(recording->city(), folder / "city.geojson");
  records::ReportWriter report_file(folder / "reports.jsonl");
  records::TruthWriter truth_file(folder / "truth.jsonl", recording->city().plane());
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);) {
    truth_file.write(truth);
    for (const RecordedReport& report : reports) report_file.write(report);
  }
  report_file.flush();
  truth_file.close();
}

}  // namespace harborline::evaluate

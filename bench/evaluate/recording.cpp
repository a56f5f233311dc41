#include "evaluate/recording.h"

#include <fmt/format.h>

#include "base/error.h"
#include "city/city_file.h"
#include "evaluate/conditions.h"
#include "evaluate/roadside.h"
#include "evaluate/senders.h"
#include "flatland/world.h"
#include "holdout/world.h"
#include "raycast/world.h"
#include "records/report_writer.h"
#include "records/truth_file.h"
#include "sim/random.h"
#include "sim/world.h"

namespace harborline::evaluate {
namespace {

// A lie begins within the first part of a run, so that the rest gives it time.
constexpr float kLieSpreadShare = 0.3F;
constexpr float kLongestLieS = 20;

std::filesystem::path scenarios() { return std::filesystem::path(HARBORLINE_SOURCE_DIR) / "scenarios"; }

sim::LiarSpec liar_called(const std::string& script) {
  return sim::load_scenario(scenarios() / "liars" / (script + ".toml")).liars.at(0);
}

void make_restless(sim::Random random, sim::LiarSpec& liar) {
  using enum ObjectClass;
  liar.duration_s = 8;
  liar.every_s = random.uniform(13, 18);
  liar.spread_s = 10;
  if (liar.lie != LieKind::kReclassified && random.chance(0.2F))
    liar.target = std::array{kCar, kTruck, kCyclist, kPedestrian}[random.below(4)];
  liar.within_m = clear_range_m(liar.target) * random.uniform(0.6F, 1);
  liar.anywhere = random.chance(0.5F);
  if (liar.anywhere) liar.room_m = std::min(liar.room_m, random.uniform(1, 2.5F));
  liar.shift_m = random.uniform(2.5F, 6);
  liar.scale = std::array{0.3F, 0.5F, 1.7F, 2.0F, 3.0F}[random.below(5)];
  liar.speed_mps = random.uniform(4, 12);
}

// Casts the scripts in turn, from a place in the list that the seed decides, until there are enough liars.
void cast_liars(const Order& order, sim::Scenario& scenario) {
  const int connected = scenario.traffic.connected + (scenario.yard ? scenario.yard->connected : 0);
  auto left = static_cast<int>(order.liar_share * static_cast<float>(connected));
  for (std::size_t turn = order.seed * 17; left > 0 && !order.scripts.empty(); ++turn) {
    const std::string& script = order.scripts[turn % order.scripts.size()];
    sim::LiarSpec liar = liar_called(script);
    liar.name = script;
    liar.count = 1;
    if (liar.every_s == 0) liar.spread_s = kLieSpreadShare * static_cast<float>(order.duration_s);
    liar.duration_s = std::min(liar.duration_s, kLongestLieS);
    if (scenario.yard) liar.room_m = 0.7F;  // Between two lanes.
    if (order.restless) make_restless(sim::Random(order.seed, sim::Stream::kCast, turn), liar);
    left -= 1 + liar.accomplices;
    scenario.liars.push_back(liar);
  }
}

sim::Scenario scenario_for(const Order& order) {
  sim::Scenario scenario = sim::load_scenario(scenarios() / (order.scenario + ".toml"), order.settings);
  scenario.seed = order.seed;
  scenario.duration_s = order.duration_s;
  scenario.sensors.seed = order.make_seed;
  for (std::size_t index = 0; index < scenario.makes.size(); ++index)
    scenario.makes[index].seed = sim::Random(order.make_seed, sim::Stream::kMake, index).bits();
  if (order.research) scenario.sensors.best_grade = scenario.sensors.worst_grade = 1;
  const auto scale_errors = [&](sim::SensorSpec& make) {
    make.errors *= order.errors;
    make.ghost_length *= order.ghost_length;
  };
  scale_errors(scenario.sensors);
  std::ranges::for_each(scenario.makes, scale_errors);
  if (order.roadside > 0) scenario.roadside.count = order.roadside;
  impose(order.conditions, scenario);
  scenario.liars.clear();
  cast_liars(order, scenario);
  return scenario;
}

holdout::Plan plan_for(const Order& order) {
  holdout::Plan plan{order.seed, order.make_seed,
                     order.research ? holdout::Grade::kResearch : holdout::Grade::kProduction,
                     order.duration_s};
  if (order.scripts.empty()) return plan;
  plan.liar_share = order.liar_share;
  std::erase_if(plan.scripts, [&](const holdout::Script& script) {
    return std::ranges::count(order.scripts, script.name) == 0;
  });
  if (plan.scripts.empty()) throw Error("the validation set has no lie called {}", order.scripts.front());
  return plan;
}

class Simulated {
 public:
  explicit Simulated(const Order& order)
      : world_(scenario_for(order), {.true_objects = order.true_objects, .slips = order.slips}) {}

  const City& city() const { return world_.city(); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) {
    sim::Step step;
    if (!world_.advance(step)) return false;
    truth = std::move(step.truth);
    reports = std::move(step.reports);
    slips_ = std::move(step.slips);
    return true;
  }
  const std::vector<Lie>& slips() const { return slips_; }

 private:
  sim::World world_;
  std::vector<Lie> slips_;
};

template <class Plan>
Plan plain_plan_for(const Order& order) {
  return {.seed = order.seed,
          .make_seed = order.make_seed,
          .research = order.research,
          .duration_s = order.duration_s,
          .scripts = order.scripts,
          .liar_share = order.scripts.empty() ? 0 : order.liar_share,
          .errors = order.errors,
          .ghost_length = order.ghost_length,
          .restless = order.restless};
}

raycast::Plan raycast_plan_for(const Order& order) {
  auto plan = plain_plan_for<raycast::Plan>(order);
  plan.mixed = !order.conditions.empty();
  plan.jammed = order.conditions == "jam";
  if (const auto spell = spell_of(order.conditions, order.seed, order.duration_s))
    plan.climate = climate_of(*spell);
  plan.climate.echoes = order.conditions == "canyon";
  return plan;
}

template <class World>
class Generated final : public Recording {
 public:
  Generated(const Order& order, const auto& plan) : world_(plan), senders_(order) {
    if (order.roadside > 0 && order.source != Source::kSimulator) roadside_.emplace(order, world_.city());
  }

  const City& city() const override { return world_.city(); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    if (!world_.advance(truth, reports)) return false;
    if (roadside_) roadside_->apply(truth, reports);
    senders_.apply(city().plane(), truth, reports);
    return true;
  }
  std::vector<Lie> slips() override {
    if constexpr (requires { world_.slips(); }) return world_.slips();
    return {};
  }
  std::string describe() const override {
    if constexpr (kExplains) return world_.describe();
    return {};
  }
  std::string explain(VehicleId vehicle, Vec2 place) const override {
    if constexpr (kExplains) return world_.explain(vehicle, place);
    return {};
  }

 private:
  static constexpr bool kExplains = requires(World world) { world.describe(); };

  World world_;
  std::optional<Roadside> roadside_;
  Senders senders_;
};

}  // namespace

std::string Order::key() const {
  const std::string all =
      fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", raw(source), research, seed, make_seed,
                  duration_s, fmt::join(scripts, ","), liar_share, scenario, fmt::join(settings, "\n"),
                  thinned_share, slow_share, true_objects, errors, ghost_length, restless);
  return fmt::format("{}-{:016x}", seed, std::hash<std::string>{}(all + conditions) + roadside);
}

std::unique_ptr<Recording> make_recording(const Order& order) {
  if (order.source == Source::kSimulator) return std::make_unique<Generated<Simulated>>(order, order);
  if (order.source == Source::kFlatland)
    return std::make_unique<Generated<flatland::World>>(order, plain_plan_for<flatland::Plan>(order));
  if (order.source == Source::kRaycast)
    return std::make_unique<Generated<raycast::World>>(order, raycast_plan_for(order));
  return std::make_unique<Generated<holdout::World>>(order, plan_for(order));
}

std::vector<std::string> scripts_of(Source source) {
  std::vector<std::string> names;
  if (source == Source::kValidation) {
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

void write_recording(Recording& recording, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  write_city(recording.city(), folder / "city.geojson");
  records::ReportWriter report_file(folder / "reports.jsonl");
  records::TruthWriter truth_file(folder / "truth.jsonl", recording.city().plane());
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording.advance(truth, reports);) {
    truth_file.write(truth);
    for (const RecordedReport& report : reports) report_file.write(report);
  }
  report_file.flush();
  truth_file.close();
}

}  // namespace harborline::evaluate

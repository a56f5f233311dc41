// What a city gets by the share of its vehicles that sense. It replays a scenario, with and without its
// liars.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <mutex>

#include "check/checker.h"
#include "check/score.h"
#include "check/snapshot.h"
#include "evaluate/parallel.h"
#include "model/family.h"
#include "replay/replay.h"
#include "sim/casting.h"
#include "sim/world.h"

namespace harborline::day_one {
namespace {

// A scene's object this near a true one shows it, as `check` has it.
constexpr float kMatchM = 2.5F;
constexpr Duration kSampleEvery = 1s;
constexpr Duration kWarmUp = 3s;
constexpr float kMovingMps = 0.5F;

struct Options {
  std::string scenario = HARBORLINE_SOURCE_DIR "/scenarios/day-one.toml";
  std::vector<std::string> overrides;
  std::vector<double> percents{2, 5, 10, 20, 50};
  std::uint64_t seed = 1;
  std::size_t drives = 2;
  double drive_s = 600;
  std::size_t lie_runs = 10;
  double lie_s = 120;
  int cores = 1;
  bool names_failures = false;
};

using Figures = std::map<std::string, check::Share>;

class Trial {
 public:
  explicit Trial(const sim::Scenario& scenario)
      : seed_(scenario.seed),
        world_(scenario),
        replay_(world_.city(), model_),
        checker_(world_.city()),
        has_liars_(!scenario.liars.empty() || scenario.announcers.ghosts > 0) {}

  Figures play(bool names_failures) {
    for (sim::Step step; world_.advance(step);) {
      const Duration elapsed = step.truth.time - sim::WorldOptions{}.start;
      if (!has_liars_ && elapsed >= kWarmUp && elapsed % kSampleEvery == 0s) sample_at(step.truth);
      step.truth.objects.reset();
      checker_.add(std::move(step.truth));
      for (RecordedReport& recorded : step.reports) {
        note_sender(recorded);
        replay_.feed(std::move(recorded));
      }
      take_records();
    }
    replay_.finish();
    take_records();
    const check::Summary summary = checker_.finish();
    has_liars_ ? count_catches(summary, names_failures) : count_accusations(summary, names_failures);
    return figures_;
  }

 private:
  void note_sender(const RecordedReport& recorded) {
    const Report& report = recorded.report;
    const bool is_roadside = recorded.station == Station::kRoadside;
    const char* sort = is_roadside                                ? "roadside sensors"
                       : report.range_m > 0                       ? "sensing vehicles"
                       : sim::SensorFamily::is_small(report.kind) ? "phones"
                                                                  : "position-only vehicles";
    if (sorts_.try_emplace(vehicle_id(recorded.vehicle), sort).second && is_roadside)
      posts_.push_back(world_.city().plane().to_plane(report.position));
  }

  void take_records() {
    for (Record& record : replay_.take_records()) {
      if (auto* one = std::get_if<SceneRecord>(&record)) {
        const Scene& scene = one->scene;
        if (truth_.objects && scene.time >= truth_.time && scene.time < truth_.time + 2 * kTruthStep)
          scenes_.try_emplace(scene.segment, scene.objects, scene.time);
        one->scene.objects = {};
      }
      checker_.add(std::move(record));
    }
  }

  // The last sample's scenes have all come by now. An object whose segment has none is not shown.
  void sample_at(const TruthFrame& truth) {
    if (truth_.objects) {
      for (const TrueObject& object : *truth_.objects) count_object(object);
    }
    truth_ = truth;
    scenes_.clear();
  }

  void count_object(const TrueObject& object) {
    const bool is_person = sim::SensorFamily::is_small(object.kind);
    const auto segment = world_.city().segment_at(object.position);
    if (!segment || (!is_person && norm(object.velocity) < kMovingMps)) return;
    const auto scene = scenes_.find(*segment);
    const auto has = [&](bool must_be_verified) {
      if (scene == scenes_.end()) return false;
      return nullptr !=
             scene->second.nearest(object.position, truth_.time, kMatchM, [&](const SceneObject& one) {
               return confusable(one.kind, object.kind) &&
                      (must_be_verified ? one.status == Status::kVerified : one.status != Status::kRefuted);
             });
    };
    const std::string sort = is_person ? "people and riders" : "moving vehicles";
    figures_[sort + " shown"].add(has(false));
    figures_[sort + " verified"].add(has(true));
    const auto is_near = [&](Vec2 post) { return norm(post - object.position) <= sim::kNearRoadsideM; };
    if (std::ranges::any_of(posts_, is_near))
      figures_[sort + " verified at equipped junctions"].add(has(true));
  }

  void count_accusations(const check::Summary& summary, bool names_failures) {
    for (const auto& [id, vehicle] : summary.vehicles) {
      if (!vehicle.seen) continue;
      const bool is_accused = vehicle.first_flagged || vehicle.first_down_weighted;
      figures_["accused: all senders"].add(is_accused);
      figures_["accused: " + sorts_[id]].add(is_accused);
      figures_["time with null trust: " + sorts_[id]].merge({vehicle.withheld.total(), vehicle.scenes});
    }
    if (!names_failures) return;
    for (const check::FalseFlag& flag : check::score_of(summary).false_flags)
      name(flag.vehicle, flag.time,
           fmt::format("accused ({}), one of the {}", flag.cause, sorts_[vehicle_id(flag.vehicle)]));
  }

  // Of all that lied, whether or not anyone could see it, and then as `check` counts.
  void count_catches(const check::Summary& summary, bool names_failures) {
    for (const auto& [id, lie] : summary.lies) {
      const check::VehicleSummary* liar = check::find_in(summary.vehicles, id);
      const auto flagged = liar != nullptr ? liar->first_flagged : std::nullopt;
      if (!flagged || *flagged >= lie.start) figures_["flagged: " + lie.script].add(flagged.has_value());
      if (flagged || !names_failures) continue;
      Duration witnessed{};
      for (const check::Period& period : lie.witnessed) witnessed += period.to - period.from;
      name(summary.name_of(id), lie.start,
           fmt::format("{} went free, witnessed for {:.1f} s", lie.script, seconds(witnessed)));
    }
    for (const auto& [script, catches] : check::score_of(summary).by_script)
      figures_["caught in 3 witnessed s: " + script].merge(catches.within(check::kCatchWithinS));
  }

  void name(const std::string& vehicle, WallTime time, std::string_view what) const {
    fmt::print(stderr, "seed {}, {} at {:.1f} s: {}\n", seed_, vehicle,
               seconds(time - sim::WorldOptions{}.start), what);
  }

  std::uint64_t seed_;
  sim::World world_;
  judge::SensorModel model_;
  replay::Replay replay_;
  check::Checker checker_;
  bool has_liars_;
  absl::flat_hash_map<VehicleId, std::string> sorts_;
  std::vector<Vec2> posts_;
  TruthFrame truth_;  // Of the sample.
  absl::flat_hash_map<SegmentId, check::Snapshot<SceneObject>> scenes_;
  Figures figures_;
};

// As many vehicles drive and send only their position, and the same share of those that sense lie.
sim::Scenario with_sensing(sim::Scenario scenario, double percent) {
  sim::TrafficSpec& traffic = scenario.traffic;
  const int all = traffic.connected + traffic.unconnected;
  const int sensing = static_cast<int>(std::lround(all * percent / 100));
  const auto scaled = [](double value, int by, int over) { return value * by / std::max(over, 1); };
  for (sim::LiarSpec& liars : scenario.liars)
    liars.count = static_cast<int>(std::lround(scaled(liars.count, sensing, traffic.connected)));
  float& share = scenario.announcers.vehicle_share;
  share = static_cast<float>(std::min(scaled(share, traffic.unconnected, all - sensing), 1.0));
  traffic.connected = sensing;
  traffic.unconnected = all - sensing;
  return scenario;
}

void measure(const Options& options, double percent) {
  const sim::Scenario base = with_sensing(sim::load_scenario(options.scenario, options.overrides), percent);
  Figures total;
  std::mutex adding;
  evaluate::in_parallel(options.drives + options.lie_runs, options.cores, [&](std::size_t run) {
    sim::Scenario scenario = base;
    scenario.seed = options.seed + run;
    scenario.duration_s = run < options.drives ? options.drive_s : options.lie_s;
    if (run < options.drives) {
      scenario.liars.clear();
      scenario.announcers.ghosts = 0;
    }
    const Figures figures = Trial(scenario).play(options.names_failures);
    const std::scoped_lock lock(adding);
    for (const auto& [name, share] : figures) total[name].merge(share);
  });
  fmt::print("{}% of vehicles sense\n", percent);
  for (const auto& [name, share] : total)
    fmt::print("  {:<52}{:5.1f}%  {} of {}\n", name, 100 * share.value(), share.hits, share.total);
  std::fflush(stdout);
}

}  // namespace
}  // namespace harborline::day_one

int main(int argc, char** argv) try {
  harborline::day_one::Options options;
  CLI::App app("What a city gets by the share of its vehicles that sense");
  app.option_defaults()->always_capture_default();
  app.add_option("--scenario", options.scenario, "One with a generated city");
  app.add_option("--set", options.overrides, "A line of TOML to read after it");
  app.add_option("--percents", options.percents, "Of vehicles that sense")
      ->delimiter(',')
      ->check(CLI::Range(0, 100));
  app.add_option("--seed", options.seed, "Of the first run");
  app.add_option("--drives", options.drives, "Runs with no liars");
  app.add_option("--seconds", options.drive_s, "Of each of those");
  app.add_option("--lie-runs", options.lie_runs, "Runs with the scenario's liars");
  app.add_option("--lie-seconds", options.lie_s, "Of each of those");
  app.add_option("--cores", options.cores)->check(CLI::Range(1, 256));
  app.add_flag("--accused", options.names_failures,
               "Name each honest sender that is accused, and each liar that is not");
  CLI11_PARSE(app, argc, argv);
  for (const double percent : options.percents) harborline::day_one::measure(options, percent);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

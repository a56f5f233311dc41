#include "evaluate/programme.h"

#include <fmt/format.h>

#include <regex>

#include "evaluate/conditions.h"

namespace harborline::evaluate {
namespace {

constexpr std::uint64_t kFirstLieSeed = 10'000;
constexpr std::uint64_t kFirstFitSeed = 20'000;
// Their lies are staggered, and only those yet to lie count as witnesses.
constexpr float kLiarShare = 0.25F;
constexpr float kFitLiarShare = 0.02F;
// Finding liars needs no true objects. So only this many runs of lies pay for checking the scenes.
constexpr std::size_t kRunsWithScenes = 4;
constexpr double kLongestWithScenesS = 120;

// A kind of traffic and sensor, as it is tested and as it is fitted.
struct Row {
  std::string name;
  Order tested;
  Order fitted = tested;
};

std::vector<Row> rows(const Sizes& sizes) {
  std::vector<Row> rows;
  for (const auto& [name, source] : {std::pair{"simulator", Source::kSimulator},
                                     {"flatland", Source::kFlatland},
                                     {"raycast", Source::kRaycast},
                                     {"validation", Source::kValidation}}) {
    rows.push_back({fmt::format("{}/production", name), {source, false}});
    rows.push_back({fmt::format("{}/research", name), {source, true}});
  }
  rows.push_back({"junction/production", {.scenario = "intersection"}, {}});
  rows.push_back({"town/mixed",
                  {.settings = {"sensors.make = 'production'\n"
                                "makes = [{make = 'research', share = 0.25, best_grade = 1}]"}}});
  for (const std::string_view name : kConditions) {
    const std::string conditions(name);
    rows.push_back({"fleet/simulator/" + conditions, {.scenario = "mixed-fleet", .conditions = conditions}});
    if (name == "yard") continue;
    rows.push_back({"fleet/raycast/" + conditions,
                    {.source = Source::kRaycast,
                     .thinned_share = 0.4F,
                     .slow_share = 0.25F,
                     .roadside = 8,
                     .conditions = conditions}});
  }
  if (sizes.kitti.empty()) return rows;
  for (const bool tracker : {true, false}) {
    rows.push_back({tracker ? "real/tracked" : "real/untracked",
                    with_real_errors(sizes, sizes.test_sequences, tracker),
                    with_real_errors(sizes, sizes.fit_sequences, tracker)});
  }
  return rows;
}

Cell cell_of(const Row& row, bool calibrated, const Sizes& sizes) {
  const std::vector<std::string> all_scripts = scripts_of(row.tested.source);
  const auto sized = [&](Order order, std::uint64_t first_seed, std::size_t index, double duration_s) {
    order.seed = sizes.seed + first_seed + index;
    order.make_seed = sizes.seed + index % sizes.makes;
    order.duration_s = duration_s;
    if (order.source == Source::kSimulator)
      order.settings.insert(order.settings.end(), sizes.settings.begin(), sizes.settings.end());
    order.thinned_share = std::max(order.thinned_share, sizes.thinned_share);
    order.slow_share = std::max(order.slow_share, sizes.slow_share);
    order.roadside = std::max(order.roadside, sizes.roadside);
    order.weather = sizes.weather;
    order.true_objects = false;
    return order;
  };
  const auto run = [&](std::uint64_t first_seed, std::size_t index, double duration_s) {
    Order fitted = sized(row.fitted, kFirstFitSeed, index % sizes.makes, sizes.fit_s);
    fitted.scripts = all_scripts;
    fitted.liar_share = kFitLiarShare;
    return Run{sized(row.tested, first_seed, index, duration_s),
               calibrated ? std::optional(fitted) : std::nullopt};
  };

  Cell cell{row.name + (calibrated ? "/calibrated" : "/default"), row.tested.source};
  for (std::size_t index = 0; index < sizes.drives; ++index)
    cell.drives.push_back(run(0, index, sizes.drive_s));
  std::vector<std::string> scripts = all_scripts;
  std::erase_if(scripts, [wanted = std::regex(sizes.lies)](const std::string& script) {
    return !std::regex_search(script, wanted);
  });
  for (std::size_t index = 0; index < sizes.lie_runs && !scripts.empty(); ++index) {
    Order& order = cell.lies.emplace_back(run(kFirstLieSeed, index, sizes.lie_run_s)).order;
    order.scripts = scripts;
    order.liar_share = kLiarShare;
    order.checks_scenes = index < kRunsWithScenes && sizes.lie_run_s <= kLongestWithScenesS;
    order.true_objects = order.checks_scenes || sizes.apart;
  }
  return cell;
}

}  // namespace

// KITTI's own position is surveyed, and a vehicle with such a lidar locates itself to a decimetre.
Order with_real_errors(const Sizes& sizes, const std::vector<int>& sequences, bool tracker) {
  const std::string detections = sizes.kitti / "data/KITTI/detection/pointrcnn";
  return {.settings = {fmt::format("sensors.positioning = 0.2\n"
                                   "[sensors.log]\n"
                                   "labels = '{0}/scripts/KITTI/label'\n"
                                   "detections = ['{1}_Car_val', '{1}_Pedestrian_val', '{1}_Cyclist_val']\n"
                                   "sequences = [{2}]\n"
                                   "tracker = {3}",
                                   sizes.kitti.string(), detections, fmt::join(sequences, ","), tracker)}};
}

std::vector<Cell> programme(const Sizes& sizes) {
  std::vector<Cell> cells;
  for (const Row& row : rows(sizes))
    for (const bool calibrated : {false, true}) cells.push_back(cell_of(row, calibrated, sizes));
  return cells;
}

}  // namespace harborline::evaluate

// Measures scenes' ground on the evaluation's traffic, in which a twentieth of the vehicles hide objects.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <regex>

#include "evaluate/parallel.h"
#include "evaluate/programme.h"
#include "ground/run.h"

namespace harborline::ground {
namespace {

struct Arguments {
  evaluate::Sizes sizes{.drives = 0, .lie_runs = 2, .lies = "hid"};
  std::string only = "^(simulator|flatland|raycast|fleet)/";
  float liar_share = 0.05F;
  evaluate::Cache cache;
  int cores = 1;
};

void print(std::string_view name, const Figures& figures) {
  const check::Accuracy& accuracy = figures.accuracy;
  fmt::print("{:28} {:8.3f} {:8.3f} {:7.1f} {:7} {:7.1f} {:7}\n", name,
             100 * accuracy.on_clear_ground.value(), 100 * accuracy.people_on_clear_ground.value(),
             100 * figures.clear.value(), figures.clear.total, 100 * figures.sent.value(), figures.faults);
}

void measure(const Arguments& arguments) {
  std::vector<std::pair<std::string, evaluate::Order>> orders;
  for (evaluate::Cell& cell : programme(arguments.sizes)) {
    const std::size_t model = cell.name.rfind("/default");
    if (model == std::string::npos || !std::regex_search(cell.name, std::regex(arguments.only))) continue;
    for (evaluate::Run& one : cell.lies) {
      one.order.true_objects = true;
      one.order.liar_share = arguments.liar_share;
      orders.emplace_back(cell.name.substr(0, model), one.order);
    }
  }
  std::vector<Figures> runs(orders.size());
  evaluate::in_parallel(orders.size(), arguments.cores,
                        [&](std::size_t index) { runs[index] = run(orders[index].second, arguments.cache); });
  fmt::print("{:28} {:>17} {:>15}\n", "", "% on clear ground", "well-seen cells");
  fmt::print("{:28} {:>8} {:>8} {:>7} {:>7} {:>7} {:>7}\n", "", "all", "people", "% clear", "drawn", "% sent",
             "faults");
  Figures cell;
  Figures all;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    cell.merge(runs[index]);
    all.merge(runs[index]);
    if ((index + 1) % arguments.sizes.lie_runs == 0) print(orders[index].first, std::exchange(cell, {}));
  }
  print("together", all);
}

}  // namespace
}  // namespace harborline::ground

int main(int argc, char** argv) try {
  harborline::ground::Arguments arguments;
  CLI::App app("Measures how much ground scenes call clear, and who stands on it");
  app.option_defaults()->always_capture_default();
  app.add_option("--only", arguments.only, "A regular expression for the evaluation's cells");
  app.add_option("--seed", arguments.sizes.seed, "The first seed");
  app.add_option("--runs", arguments.sizes.lie_runs, "For each cell")->check(CLI::PositiveNumber);
  app.add_option("--seconds", arguments.sizes.lie_run_s, "Of each run");
  app.add_option("--liars", arguments.liar_share, "Their share of the vehicles");
  app.add_option("--set", arguments.sizes.settings, "A line of TOML for the simulator");
  app.add_option("--cache", arguments.cache.folder, "A folder that keeps the traffic");
  app.add_option("--cores", arguments.cores, "How many runs at once")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  measure(arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

#include <fmt/format.h>

#include "cli/command.h"
#include "cli/scenario_options.h"
#include "sim/recording.h"

namespace harborline::cli {
namespace {

struct Options {
  ScenarioOptions scenario;
  sim::RecordingFiles files;
  bool light = false;
  sim::WorldOptions world{.threads = 2};
};

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->scenario.declare(app);
  CLI::App* outputs = app.add_option_group("Outputs");
  outputs->add_option("--city", options->files.city, "Where to write the city, as GeoJSON");
  outputs->add_option("--reports", options->files.reports, "Where to write the recording");
  outputs->add_option("--truth", options->files.truth, "Where to write the ground truth");
  outputs->require_option(1, 0);
  app.add_flag("--light", options->light, "Leave the true objects out of the ground truth");
  app.add_option("--threads", options->world.threads, "Threads that make the reports")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_shard(app, options->world.shard);
  return [options] {
    options->world.true_objects = !options->light && !options->files.truth.empty();
    const auto& [city, reports, truth] = options->files;
    sim::World world(options->scenario.load({city, reports, truth}), options->world);
    fmt::print(stderr, "{}\n", sim::record(world, options->files));
    return 0;
  };
}

const Command kSimulate("simulate", "Write a scenario's city, recording and ground truth", declare);

}  // namespace
}  // namespace harborline::cli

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
  int threads = 2;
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
  app.add_option("--threads", options->threads, "Threads that make the reports")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  return [options] {
    const bool true_objects = !options->light && !options->files.truth.empty();
    sim::World world(options->scenario.load(), {.true_objects = true_objects, .threads = options->threads});
    fmt::print(stderr, "{}\n", sim::record(world, options->files));
    return 0;
  };
}

const Command kSimulate("simulate", "Write a scenario's city, recording and ground truth", declare);

}  // namespace
}  // namespace harborline::cli

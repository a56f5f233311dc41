#include <csignal>

#include "base/counted.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "console/recorder.h"

namespace harborline::cli {
namespace {

volatile std::sig_atomic_t interrupted = 0;

struct Arguments {
  std::filesystem::path directory;
  console::RecordingPlan plan;
};

int run(const Arguments& arguments) {
  const auto on_started = [] {
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });
    fmt::print(stderr, "recording\n");
  };
  const cluster::Directory directory(arguments.directory);
  require_apart(directory.own_files(), {arguments.plan.out});
  const console::Recorded recorded =
      console::record(directory, arguments.plan, on_started, [] { return interrupted != 0; });
  fmt::print(stderr, "Recorded {} of {} in {:.1f} MB.\n", counted(recorded.reports, "report"),
             counted(recorded.vehicles.size(), "vehicle"), static_cast<double>(recorded.bytes) / 1e6);
  if (recorded.full) fmt::print(stderr, "It stopped early, at --max-size.\n");
  if (recorded.lost > 0) {
    fmt::print(
        stderr,
        "It lacks {}, which were lost on the way here or came too late to be put in order. Record fewer "
        "regions, or check this machine's links and the nodes' clocks.\n",
        counted(recorded.lost, "report"));
  }
  if (!recorded.unaccounted.empty()) {
    fmt::print(stderr,
               "It may lack reports that {} took while out of reach, or just before stopping. They can't be "
               "counted.\n",
               fmt::join(recorded.unaccounted, ", "));
  }
  return recorded.reports > 0 && recorded.lost == 0 && recorded.unaccounted.empty() ? 0 : 1;
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  console::RecordingPlan& plan = arguments->plan;
  add_directory(app, arguments->directory);
  app.add_option("--out", plan.out, "The recording to write")->required();
  app.add_option("--region", plan.regions, "Only these regions, or those of these segments (default: all)");
  app.add_option("--make", plan.makes, "Only vehicles of these makes (default: all)");
  add_seconds(app, "--seconds", plan.duration, "Stop after this long, or at Ctrl-C (default: 1200)");
  app.add_option("--max-size", plan.max_bytes,
                 "Stop before the file is larger, such as 500MB (default: 8GiB)")
      ->transform(CLI::AsSizeValue(true));
  return [arguments] { return run(*arguments); };
}

const Command kRecord("record", "Record live reports, for calibrate, diagnose and replay", declare);

}  // namespace
}  // namespace harborline::cli

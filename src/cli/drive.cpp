#include "drive/drive.h"

#include "cli/command.h"

namespace harborline::cli {
namespace {

Action declare(CLI::App& app) {
  auto options = std::make_shared<drive::Options>();
  client::FleetOptions& fleet = options->fleet;
  app.add_option("--dir", options->directory, "The cluster's directory")->required();
  app.add_option("--reports", options->reports, "The recording, as JSON Lines")->required();
  app.add_option("--out", options->log, "Where to write the log")->required();
  app.add_option("--threads", fleet.threads, "Threads that run the vehicles' clients")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  app.add_option("--radio-loss", fleet.radio.loss, "Lose this share of datagrams each way")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option_function<double>(
         "--radio-round-trip-ms", [&fleet](double ms) { fleet.radio.round_trip = from_seconds(ms / 1000); },
         "Add this much delay, half each way")
      ->check(CLI::Range(0.0, 1000.0));
  return [options] {
    drive::play(*options);
    return 0;
  };
}

const Command kDrive{"drive", "Play a recording in real time against a running cluster", declare};

}  // namespace
}  // namespace harborline::cli

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>
#include <regex>

#include "base/error.h"
#include "evaluate/programme.h"
#include "evaluate/results.h"

namespace harborline::evaluate {
namespace {

struct Arguments {
  std::uint64_t seed = 1'000'000;
  double scale = 1;
  int cores = static_cast<int>(std::thread::hardware_concurrency());
  std::string only;
  std::string folder;
  double duration_s = 60;
  bool with_liars = false;
  std::string generator = "held-out";
  std::string vehicle;
  std::pair<double, double> lat_lon;
};

Order order_of(const Arguments& arguments) {
  const Source source = arguments.generator == "flatland"  ? Source::kFlatland
                        : arguments.generator == "raycast" ? Source::kRaycast
                                                           : Source::kHeldOut;
  return {source,
          holdout::Grade::kProduction,
          arguments.seed,
          arguments.seed,
          arguments.duration_s,
          scripts_of(source),
          arguments.with_liars ? 0.1F : 0};
}

void explain(const Arguments& arguments, double at_s) {
  const std::unique_ptr<Recording> recording = make_recording(order_of(arguments));
  TruthFrame truth;
  std::vector<RecordedReport> reports;
  for (long step = 0; step <= std::lround(at_s * 10); ++step) {
    if (!recording->advance(truth, reports)) throw Error("the recording ends before {} s", at_s);
  }
  const Vec2 place = recording->city().plane().to_plane({arguments.lat_lon.first, arguments.lat_lon.second});
  fmt::print("{}\n{}\n", recording->describe(), recording->explain(vehicle_id(arguments.vehicle), place));
}

void run_studies(const Arguments& arguments) {
  // Trials run side by side, each on one thread, so that each can measure its own CPU time.
  Cores cores(arguments.cores);
  const std::regex wanted(arguments.only);
  std::vector<std::future<void>> running;
  for (const Study& study : programme(arguments.seed, arguments.scale)) {
    if (!std::regex_search(study.name, wanted)) continue;
    running.push_back(std::async(std::launch::async, [study, &cores] {
      fmt::print("{}\n", results_of(study, run_study(study, cores)).dump());
      std::fflush(stdout);
      fmt::print(stderr, "finished {}\n", study.name);
    }));
  }
  for (std::future<void>& study : running) study.get();
}

int run(int argc, char** argv) {
  Arguments arguments;
  CLI::App app("Measures detection on every generator, and prints one line of JSON for each study.",
               "evaluate");
  app.add_option("--seed", arguments.seed, "The first seed")->capture_default_str();
  app.add_option("--scale", arguments.scale, "A factor on every sample size")->check(CLI::PositiveNumber);
  app.add_option("--cores", arguments.cores, "How many trials run at once")->check(CLI::Range(1, 1024));
  app.add_option("--only", arguments.only, "A regular expression for studies, such as simulator/production");
  CLI::App* record = app.add_subcommand("record", "Write one recording as files instead");
  record->add_option("--out", arguments.folder, "The folder")->required();
  record->add_option("--generator", arguments.generator)
      ->capture_default_str()
      ->check(CLI::IsMember({"held-out", "flatland", "raycast"}));
  double at_s = 0;
  CLI::App* why = app.add_subcommand("explain", "Say what a vehicle of such a recording makes of a place");
  why->add_option("--generator", arguments.generator)
      ->required()
      ->check(CLI::IsMember({"flatland", "raycast"}));
  why->add_option("--vehicle", arguments.vehicle, "Its name")->required();
  why->add_option("--place", arguments.lat_lon, "Latitude and longitude")->required();
  why->add_option("--at", at_s, "Seconds from the start")->required()->check(CLI::NonNegativeNumber);
  for (CLI::App* command : {record, why}) {
    command->fallthrough();
    command->add_option("--seconds", arguments.duration_s, "The recording's length")
        ->check(CLI::PositiveNumber);
    command->add_flag("--liars", arguments.with_liars, "Make a tenth of the vehicles liars");
  }
  CLI11_PARSE(app, argc, argv);
  if (record->parsed()) {
    write_recording(order_of(arguments), arguments.folder);
  } else if (why->parsed()) {
    explain(arguments, at_s);
  } else {
    run_studies(arguments);
  }
  return 0;
}

}  // namespace
}  // namespace harborline::evaluate

int main(int argc, char** argv) {
  try {
    return harborline::evaluate::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "evaluate: %s\n", error.what());
    return 1;
  }
}

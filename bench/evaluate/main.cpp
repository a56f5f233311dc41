#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <regex>
#include <thread>

#include "base/error.h"
#include "base/file.h"
#include "evaluate/explain.h"
#include "evaluate/results.h"
#include "judge/sensor_model_file.h"

namespace harborline::evaluate {
namespace {

struct Arguments {
  Sizes sizes;
  Method method{.cores = static_cast<int>(std::thread::hardware_concurrency())};
  std::string only;
  std::string model;
  bool simpler_judges = false;
  std::string json;
  std::size_t most_listed = 10;
  std::uint64_t run = 0;
  std::string folder;
  std::string vehicle;
  std::pair<double, double> place;
  double at_s = 0;
};

std::vector<Cell> chosen_cells(const Arguments& arguments) {
  std::vector<Cell> cells = programme(arguments.sizes);
  const std::regex wanted(arguments.only);
  std::erase_if(cells, [&](const Cell& cell) { return !std::regex_search(cell.name, wanted); });
  if (cells.empty()) throw Error("no cell matches {}: those of real errors need --kitti", arguments.only);
  return cells;
}

Order chosen_order(const Arguments& arguments) {
  const Cell cell = chosen_cells(arguments).front();
  for (const std::vector<Run>* runs : {&cell.drives, &cell.lies}) {
    for (const Run& run : *runs) {
      if (run.order.seed == arguments.run) return run.order;
      if (run.fitted_on && run.fitted_on->seed == arguments.run) return *run.fitted_on;
    }
  }
  throw Error("{} has no run {}: give the options that it was measured with", cell.name, arguments.run);
}

void measure(Arguments arguments) {
  if (!arguments.model.empty()) arguments.method.default_model = judge::read_sensor_model(arguments.model);
  if (arguments.simpler_judges) arguments.method.contenders = variants::all_contenders();
  std::optional<OutputFile> json;
  if (!arguments.json.empty()) json.emplace(arguments.json);
  run_cells(chosen_cells(arguments), arguments.method, [&](const Result& result) {
    fmt::print("{}", text_of(result, arguments.most_listed, arguments.sizes.apart));
    std::fflush(stdout);
    if (!json) return;
    json->write(json_of(result).dump() + "\n");
    json->flush();
  });
}

void add_sizes(CLI::App& app, Sizes& sizes) {
  app.add_option("--seed", sizes.seed, "The first seed");
  app.add_option("--drives", sizes.drives, "Recordings with no liars, in each cell")
      ->check(CLI::Range(0, 9999));
  app.add_option("--seconds", sizes.drive_s, "The length of each")->check(CLI::Range(1.0, 1e6));
  app.add_option("--lie-runs", sizes.lie_runs, "Recordings with liars")->check(CLI::Range(0, 9999));
  app.add_option("--lie-seconds", sizes.lie_run_s, "The length of each")->check(CLI::Range(1.0, 1e6));
  app.add_option("--lies", sizes.lies, "A regular expression for the liars' scripts");
  app.add_option("--makes", sizes.makes, "Makes of sensor in each cell")->check(CLI::Range(1, 9999));
  app.add_option("--fit-seconds", sizes.fit_s, "Traffic to calibrate each make on")
      ->check(CLI::Range(1.0, 1e6));
  app.add_option("--set", sizes.settings, "A line of TOML for the simulator's scenario")
      ->allow_extra_args(false);
  app.add_option("--thinned", sizes.thinned_share, "The share of senders that thin their lists")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--slow", sizes.slow_share, "The share that send at 1 to 5 Hz")->check(CLI::Range(0.0, 1.0));
  app.add_option("--roadside", sizes.roadside, "Roadside sensors in each recording")
      ->check(CLI::Range(0, 5000));
  app.add_flag("--apart", sizes.apart, "Give each make, way of sending and view apart, and list late liars");
  Weather& weather = sizes.weather;
  app.add_option("--fog", weather.fog_m, "Metres that sensors see in fog")->check(CLI::Range(0.0, 100.0));
  app.add_option("--night", weather.night_m, "Metres at which cameras lose pedestrians")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--sun", weather.sun_m, "Metres that sensors see towards a low sun")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--onset", weather.onset_s, "Seconds in which it comes down")->check(CLI::Range(0.0, 1e6));
  app.add_flag("--patchy", weather.patchy, "The fog lies in banks");
  app.add_flag("--soft", weather.soft, "Each object is lost at a range of its own");
  app.add_option("--lowering", weather.lowering_share, "The share of senders that lower their range in fog")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--kitti", sizes.kitti, "A checkout of AB3DMOT, for real errors")
      ->check(CLI::ExistingDirectory);
  app.add_option("--fit-sequences", sizes.fit_sequences, "Its sequences to calibrate on")->delimiter(',');
  app.add_option("--test-sequences", sizes.test_sequences, "Those to measure on")->delimiter(',');
}

int run(int argc, char** argv) {
  Arguments arguments;
  CLI::App app("Measures detection, and prints a short table for each cell.", "evaluate");
  app.option_defaults()->always_capture_default();
  app.add_option("--only", arguments.only,
                 "A regular expression for cells, such as flatland/production/default");
  add_sizes(app, arguments.sizes);
  app.add_option("--cores", arguments.method.cores, "How many runs at once")->check(CLI::Range(1, 1024));
  app.add_option("--cache", arguments.method.cache.folder, "A folder that keeps traffic and fitted models");
  app.add_option("--cache-gb", arguments.method.cache.most_gb, "The size at which it stops growing");
  app.add_flag("--refit", arguments.method.refit, "Calibrate again, whatever models the cache has");
  app.add_option("--model", arguments.model, "A sensor model to use in place of the default");
  app.add_flag("--judges", arguments.simpler_judges, "Measure the simpler judges too");
  app.add_option("--list", arguments.most_listed, "How many accused honest vehicles to list for each cell");
  app.add_option("--json", arguments.json, "A file for one line of JSON for each cell and judge");
  CLI::App* record = app.add_subcommand("record", "Write one run of the first chosen cell as files instead");
  record->add_option("--out", arguments.folder, "The folder")->required();
  CLI::App* why = app.add_subcommand("explain", "Say what a vehicle in such a run made of a place");
  why->add_option("--vehicle", arguments.vehicle, "Its name")->required();
  why->add_option("--place", arguments.place, "Latitude and longitude")->required();
  why->add_option("--at", arguments.at_s, "Seconds from the start")
      ->required()
      ->check(CLI::NonNegativeNumber);
  for (CLI::App* command : {record, why})
    command->fallthrough()->add_option("--run", arguments.run, "The run's seed")->required();
  CLI11_PARSE(app, argc, argv);
  if (record->parsed()) {
    Order order = chosen_order(arguments);
    order.true_objects = true;
    write_recording(*Cache{}.open(order), arguments.folder);
  } else if (why->parsed()) {
    const LatLon place{arguments.place.first, arguments.place.second};
    fmt::print("{}", explain(chosen_order(arguments), arguments.vehicle, place, arguments.at_s));
  } else {
    measure(arguments);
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

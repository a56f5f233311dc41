// Fits the built-in model's trees on very many makes of generated sensor.
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/file.h"
#include "evaluate/fitting.h"
#include "evaluate/parallel.h"
#include "fit/runs.h"
#include "trust/sensor_model_file.h"

namespace harborline::evaluate {
namespace {

constexpr float kResearchShare = 0.15F;
constexpr std::size_t kViewsOfAMake = 10'000;
// The share of liars in the recordings is arbitrary, and so is the zero of the trees' odds. These put it
// where the bars in cities' sensor models expect it.
constexpr float kLargePriorNats = 0.7F;
constexpr float kSmallPriorNats = -1.2F;

struct Arguments {
  std::uint64_t seed = 0;
  std::size_t makes = 0;
  double seconds = 0;
  calibrate::Boosting boosting;
  std::filesystem::path out;

  std::vector<Order> orders() const { return training_orders(seed, makes, seconds, kResearchShare); }
};

void write(const Arguments& arguments, const char* name, const std::string& trees) {
  OutputFile file(arguments.out / name);
  file.write(trees);
  file.flush();
}

void fit_views(const Arguments& arguments) {
  std::vector<std::vector<calibrate::Sample>> makes(arguments.makes);
  for_each_traffic(
      arguments.orders(), {}, arguments.boosting.threads, [&](std::size_t index, const Traffic& traffic) {
        for (auto& [id, record] : calibrate::record_makes(traffic.city, {}, traffic.for_each_report, nullptr))
          makes[index].insert(makes[index].end(), record.samples.begin(), record.samples.end());
        calibrate::thin_out(makes[index], kViewsOfAMake);
        makes[index].shrink_to_fit();
      });
  std::vector<calibrate::Sample> samples;
  for (const auto& make : makes) samples.insert(samples.end(), make.begin(), make.end());
  write(arguments, "view_forest.json",
        trust::to_json(calibrate::boost_views({}, samples, arguments.boosting), sight::kFeatures));
}

void fit_runs(const Arguments& arguments) {
  const std::vector<Order> orders = arguments.orders();
  std::vector<std::vector<RunSample>> makes(orders.size());
  in_parallel(orders.size(), arguments.boosting.threads,
              [&](std::size_t index) { makes[index] = sample_runs(orders[index]); });
  for (const bool large : {false, true}) {
    calibrate::Examples examples{trust::kRunFeatures};
    for (const auto& make : makes) {
      for (const RunSample& sample : make) {
        if (sample.large == large) examples.add(sample.features, sample.lie, sample.weight, 0);
      }
    }
    sight::Forest forest = calibrate::boost(examples, arguments.boosting);
    if (forest.empty()) throw Error("the recordings have too few runs of misses");
    for (float& leaf : forest.front().leaves) leaf += large ? kLargePriorNats : kSmallPriorNats;
    write(arguments, large ? "large_run_forest.json" : "small_run_forest.json",
          trust::to_json(forest, trust::kRunFeatures));
  }
}

void add_command(CLI::App& app, const char* name, const char* about, Arguments& arguments,
                 void (*fit)(const Arguments&)) {
  CLI::App* command = app.add_subcommand(name, about);
  command->add_option("--out", arguments.out, "The folder for the trees")->required();
  command->add_option("--seed", arguments.seed, "The first seed");
  command->add_option("--makes", arguments.makes, "Recordings, each with a make and a town of its own");
  command->add_option("--seconds", arguments.seconds, "The length of each");
  command->add_option("--trees", arguments.boosting.trees, "How many to fit");
  command->add_option("--cores", arguments.boosting.threads, "How many to use");
  command->callback([&arguments, fit] { fit(arguments); });
}

int run(int argc, char** argv) {
  CLI::App app("Fits the built-in model's trees on generated traffic.", "fit-built-in");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  Arguments views{1, 660, 50, {.trees = 56, .rate = 0.3F, .least_rare = 16}};
  Arguments runs{200'000, 1800, 40, {.trees = 64, .rate = 0.25F, .least_rare = 10}};
  add_command(app, "views", "Fit view_forest.json, which gives the odds of seeing", views, fit_views);
  add_command(app, "runs", "Fit the two run forests, which rest on the built-in views", runs, fit_runs);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace harborline::evaluate

int main(int argc, char** argv) {
  try {
    return harborline::evaluate::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "fit-built-in: %s\n", error.what());
    return 1;
  }
}

// Fits the built-in model's trees on very many makes of generated sensor.
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/file.h"
#include "calibrate/boosting.h"
#include "evaluate/fitting.h"
#include "evaluate/parallel.h"
#include "sight/forest_file.h"

namespace harborline::evaluate {
namespace {

constexpr float kResearchShare = 0.15F;
constexpr std::size_t kViewsOfAMake = 10'000;

struct Arguments {
  std::uint64_t seed = 0;
  std::size_t makes = 0;
  double seconds = 0;
  calibrate::Boosting boosting;
  std::filesystem::path out;

  std::vector<Order> orders() const { return training_orders(seed, makes, seconds, kResearchShare); }
};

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
  OutputFile file(arguments.out / "view_forest.json");
  file.write(sight::to_json(calibrate::boost_views({}, samples, arguments.boosting), sight::kFeatures));
  file.flush();
}

int run(int argc, char** argv) {
  CLI::App app("Fits view_forest.json, which gives the odds of seeing, on generated traffic.",
               "fit-built-in");
  app.option_defaults()->always_capture_default();
  Arguments arguments{1, 660, 50, {.trees = 56, .rate = 0.3F, .least_rare = 16}};
  app.add_option("--out", arguments.out, "The folder for the trees")->required();
  app.add_option("--seed", arguments.seed, "The first seed");
  app.add_option("--makes", arguments.makes, "Recordings, each with a make and a town of its own");
  app.add_option("--seconds", arguments.seconds, "The length of each");
  app.add_option("--trees", arguments.boosting.trees, "How many to fit");
  app.add_option("--cores", arguments.boosting.threads, "How many to use");
  CLI11_PARSE(app, argc, argv);
  fit_views(arguments);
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

// Fits the built-in model's trees on very many makes of generated sensor.
#include <CLI/CLI.hpp>

#include "base/file.h"
#include "calibrate/boosting.h"
#include "evaluate/fitting.h"
#include "trust/sensor_model_file.h"

namespace harborline::evaluate {
namespace {

struct Arguments {
  std::uint64_t seed = 1;
  std::size_t makes = 540;
  double seconds = 30;
  float research_share = 0.15F;
  std::size_t samples = 10'000;
  calibrate::Boosting boosting{.trees = 56, .rate = 0.3F, .least_blind = 16};
  Cache cache;
  std::string out;
  std::string rows;
};

void write_rows(const std::vector<std::vector<calibrate::Sample>>& makes, const std::string& path) {
  OutputFile file(path);
  for (std::size_t make = 0; make < makes.size(); ++make) {
    for (const calibrate::Sample& sample : makes[make]) {
      const std::array head{static_cast<float>(make), sample.blind ? 1.0F : 0.0F, sample.weight};
      file.write({reinterpret_cast<const char*>(head.data()), sizeof head});
      file.write({reinterpret_cast<const char*>(sample.view.data()), sizeof sample.view});
    }
  }
  file.flush();
}

void fit(const Arguments& arguments) {
  const auto orders =
      training_orders(arguments.seed, arguments.makes, arguments.seconds, arguments.research_share);
  std::vector<std::vector<calibrate::Sample>> makes(orders.size());
  for_each_traffic(
      orders, arguments.cache, arguments.boosting.threads, [&](std::size_t index, const Traffic& traffic) {
        for (auto& [id, record] : calibrate::record_makes(traffic.city, {}, traffic.for_each_report, nullptr))
          makes[index].insert(makes[index].end(), record.samples.begin(), record.samples.end());
        calibrate::thin_out(makes[index], arguments.samples);
        makes[index].shrink_to_fit();
      });
  if (!arguments.rows.empty()) write_rows(makes, arguments.rows);
  std::vector<calibrate::Sample> samples;
  for (const auto& make : makes) samples.insert(samples.end(), make.begin(), make.end());
  OutputFile file(arguments.out);
  file.write(trust::to_json(calibrate::boost({}, samples, arguments.boosting)));
  file.flush();
}

int run(int argc, char** argv) {
  Arguments arguments;
  CLI::App app("Fits the built-in model's trees on generated traffic.", "fit-built-in");
  app.option_defaults()->always_capture_default();
  app.add_option("--out", arguments.out, "Where to write them: built_in_forest.json")->required();
  app.add_option("--seed", arguments.seed, "The first seed");
  app.add_option("--makes", arguments.makes, "Recordings, each with a make and a town of its own");
  app.add_option("--seconds", arguments.seconds, "The length of each");
  app.add_option("--research", arguments.research_share, "The share with research-grade sensors");
  app.add_option("--samples", arguments.samples, "The most to keep of each");
  app.add_option("--trees", arguments.boosting.trees, "How many to fit");
  app.add_option("--cores", arguments.boosting.threads, "How many to use");
  app.add_option("--cache", arguments.cache.folder, "A folder that keeps traffic");
  app.add_option("--cache-gb", arguments.cache.most_gb, "The size at which it stops growing");
  app.add_option("--rows", arguments.rows,
                 "A file for the samples, as floats: make, blind, weight and the view");
  CLI11_PARSE(app, argc, argv);
  fit(arguments);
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

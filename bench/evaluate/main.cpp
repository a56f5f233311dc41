#include <fmt/format.h>
#include <tbb/global_control.h>

#include <CLI/CLI.hpp>
#include <future>
#include <regex>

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
};

void run_studies(const Arguments& arguments) {
  // Trials run side by side, each on one thread, so that each can measure its own CPU time.
  const tbb::global_control one_thread_each(tbb::global_control::max_allowed_parallelism, 1);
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
  CLI::App* record =
      app.add_subcommand("record", "Write one recording of the held-out model as files instead");
  record->fallthrough();
  record->add_option("--out", arguments.folder, "The folder")->required();
  record->add_option("--seconds", arguments.duration_s, "Its length")->check(CLI::PositiveNumber);
  record->add_flag("--liars", arguments.with_liars, "Make a tenth of the vehicles liars");
  CLI11_PARSE(app, argc, argv);
  if (record->parsed()) {
    write_recording({Source::kHeldOut, holdout::Grade::kProduction, arguments.seed, arguments.seed,
                     arguments.duration_s, scripts_of(Source::kHeldOut), arguments.with_liars ? 0.1F : 0},
                    arguments.folder);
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

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "check/check_files.h"
#include "check/verdict.h"
#include "city/city_file.h"
#include "cli/arrivals_option.h"
#include "cli/command.h"

namespace harborline::cli {
namespace {

struct Arguments {
  std::string city;
  check::Files files;
  std::vector<std::string> summaries;
  std::vector<std::string> cleared;
  bool wrong_clocks = false;
  bool json = false;
};

int run(const Arguments& arguments) {
  if (arguments.files.log.empty() && arguments.summaries.empty())
    throw Error("check needs --log or --summaries");
  check::Summary summary{.options = {.clocks_right = !arguments.wrong_clocks}};
  for (const std::string& vehicle : arguments.cleared) summary.options.cleared.push_back(vehicle_id(vehicle));
  if (!arguments.files.log.empty())
    summary = check::check_files(read_city(arguments.city), arguments.files, summary.options);
  for (const std::string& path : arguments.summaries) summary.merge(check::read_summary(path));
  fmt::print("{}",
             arguments.json ? check::verdict_json(summary).dump() + "\n" : check::verdict_text(summary));
  if (check::breaches_in(summary).any()) return 1;
  return summary.accuracy.examined_too_little() ? 2 : 0;
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  CLI::Option* city = app.add_option("--city", arguments->city, "The city file");
  CLI::Option* log = app.add_option("--log", arguments->files.log, "The log, in any order")->needs(city);
  app.add_option("--truth", arguments->files.truth, "The ground truth, to score detection and accuracy")
      ->needs(log);
  app.add_option("--reports", arguments->files.reports,
                 "The recording, to look for its objects in the scenes")
      ->needs(log);
  app.add_option("--summaries", arguments->summaries,
                 "The summaries of a fleet's shards, to judge as one run");
  app.add_option("--cleared", arguments->cleared, "Vehicles whose flags an operator cleared during the run");
  app.add_flag("--wrong-clocks", arguments->wrong_clocks,
               "Some node's time of day was wrong: don't compare scenes' times");
  add_arrivals_option(app, arguments->files.arrivals);
  app.add_flag("--json", arguments->json, "Print the verdict as JSON");
  return [arguments] { return run(*arguments); };
}

const Command kCheck("check", "Score a log and check the five promises; the status is 1 if one was broken",
                     declare);

}  // namespace
}  // namespace harborline::cli

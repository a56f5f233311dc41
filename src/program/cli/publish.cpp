#include "admin/new_map.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path city;
  std::filesystem::path sensor_model;
  std::optional<bool> hold_all_flags;
  Outcome outcome;
};

int run(Options& options) {
  admin::Publication next{cluster::Directory(options.directory)};
  cluster::Cluster& draft = next.draft();
  std::vector<std::string> changes;
  if (!options.sensor_model.empty()) {
    draft.sensor_model = judge::read_sensor_model(options.sensor_model);
    changes.push_back("sensor model " + options.sensor_model.filename().string());
  }
  if (options.hold_all_flags) {
    draft.hold_all_flags = *options.hold_all_flags;
    changes.emplace_back(draft.hold_all_flags ? "every flag is held" : "flags may be worked off");
  }
  if (!options.city.empty()) changes.push_back("map " + options.city.filename().string());
  const std::string detail = fmt::to_string(fmt::join(changes, ", "));
  if (options.city.empty()) {
    next.note("publish", "", detail);
    options.outcome.published(next.publish());
  } else {
    options.outcome.published(admin::publish_map(next, remap(*draft.city, read_city(options.city)), detail));
    if (!draft.gateways.empty())
      options.outcome.say(
          "A gateway learns of new roads from its key's file: run `harborline gateways add` again for each.");
  }
  return options.outcome.print();
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("--city", options->city, "A new map. Segments keep their regions, by name");
  app.add_option("--sensor-model", options->sensor_model, "A model that `calibrate` fitted");
  add_switch(app, "--hold-all-flags,!--no-hold-all-flags", options->hold_all_flags,
             "Whether every flag waits for an operator, so that none is worked off");
  options->outcome.add_to(app);
  return [options] { return run(*options); };
}

const Command kPublish{
    "publish", "Sign a new cluster file, with a new map, sensor model or setting, and pass it to the nodes",
    declare};

}  // namespace
}  // namespace harborline::cli

#include "admin/trial.h"

#include "base/counted.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> makes;
  std::vector<std::string> groups;
  bool is_forced = false;
  Outcome outcome;
};

std::shared_ptr<Options> add_options(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("--make", options->makes, "Makes of sensor");
  app.add_option("--group", options->groups, "Groups of vehicles");
  options->outcome.add_to(app);
  return options;
}

int print_trials(const cluster::Cluster& cluster, Outcome& outcome) {
  const auto list = [&](const char* field, const auto& on_trial) {
    std::vector<std::string> names;
    names.reserve(on_trial.size());
    for (const auto& [id, name] : on_trial) names.push_back(name);
    std::ranges::sort(names);
    outcome[field] = names;
    if (!names.empty()) outcome.say(fmt::format("These {} are on trial: {}.", field, fmt::join(names, ", ")));
  };
  list("makes", cluster.trial_makes);
  list("groups", cluster.trial_groups);
  if (cluster.trial_makes.empty() && cluster.trial_groups.empty()) outcome.say("Nothing is on trial.");
  return outcome.print();
}

int change(Options& options, const auto& edit) {
  admin::Publication next{cluster::Directory(options.directory)};
  const auto edit_each = [&](admin::Cohort cohort, const std::vector<std::string>& names) {
    for (const std::string& name : names)
      options.outcome.say(
          fmt::format("{} has {}.", name, counted(edit(next, cohort, name), "enrolled vehicle")));
  };
  edit_each(admin::Cohort::kMake, options.makes);
  edit_each(admin::Cohort::kGroup, options.groups);
  options.outcome.published(next.publish());
  return print_trials(next.draft(), options.outcome);
}

Action declare_trial(CLI::App& app) {
  return [options = add_options(app)] {
    if (!options->makes.empty() || !options->groups.empty()) return change(*options, admin::put_on_trial);
    return print_trials(*link::OperatorClient(cluster::Directory(options->directory)).cluster(),
                        options->outcome);
  };
}

Action declare_admit(CLI::App& app) {
  const auto options = add_options(app);
  app.add_flag("--force", options->is_forced, "Admit a make that has not passed the check of `calibrate`");
  return [options] {
    if (options->makes.empty() && options->groups.empty()) throw Error("give --make or --group");
    return change(*options, [&](admin::Publication& next, admin::Cohort cohort, const std::string& name) {
      return admin::admit_from_trial(next, cohort, name, options->is_forced);
    });
  };
}

const Command kTrial{"trial", "Have a make or group judged but given no weight, or list those that are",
                     declare_trial};
const Command kAdmit{"admit", "End the trial of a make or group", declare_admit};

}  // namespace
}  // namespace harborline::cli

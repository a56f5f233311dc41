#include "proving/prove.h"

#include "admin/trial.h"
#include "base/whole_output.h"
#include "cli/command.h"
#include "cli/outcome.h"
#include "judge/sensor_model_file.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path out;
  proving::Plan plan;
  Outcome outcome;
};

int run(Options& options) {
  const cluster::Directory directory(options.directory);
  directory.authority();  // Without it, hours of sampling would be in vain.
  require_apart(directory.own_files(), {options.out, options.plan.sample});
  if (options.plan.sample == "-") throw Error("--sample needs a file, since a later run reads it");
  for (const std::filesystem::path& output : {options.out, options.plan.sample}) {
    if (!output.empty()) require_writable(output);
  }
  const auto cluster = link::OperatorClient(directory).cluster();
  std::string& make = options.plan.make;
  make = cluster::Registry(directory, *cluster).make_as_enrolled(make);

  proving::Proof proof = proving::prove(directory, *cluster->city, options.plan);
  Outcome& outcome = options.outcome;
  outcome["passed"] = proof.model.has_value();
  outcome["findings"] = proof.text;
  outcome["next"] = proof.next;
  if (!proof.model) {
    outcome.say(proof.text + "Nothing was changed. " + proof.next);
    return outcome.print(1);
  }
  admin::Publication next(directory);
  next.draft().sensor_model.put(std::move(*proof.model));
  next.note("publish", make, "sensor model, fitted to live traffic");
  const bool is_on_trial = next.draft().trial_makes.contains(make_id(make));
  if (is_on_trial) admin::admit_from_trial(next, admin::Cohort::kMake, make, false);
  outcome.say(proof.text +
              (is_on_trial ? "Its model is published, and it is admitted. " : "Its model is published. ") +
              proof.next);
  outcome.published(next.publish());
  const int status = outcome.print();  // First, since the cluster has changed even if the disk is full.
  if (!options.out.empty()) write_whole_output(options.out, judge::to_json(next.draft().sensor_model));
  return status;
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("--make", options->plan.make, "The make of sensor")->required();
  app.add_option("--out", options->out, "Where to write the published model, of all makes");
  app.add_option("--sample", options->plan.sample,
                 "A recording that keeps the sample, for `diagnose` and for a later run to add to");
  add_seconds(app, "--seconds", options->plan.longest, "Sample for at most this long (default: a day)");
  app.add_option("--max-size", options->plan.max_bytes,
                 "Of the packed sample, such as 500MB (default: 8GiB). --sample takes ten times that")
      ->transform(CLI::AsSizeValue(true));
  options->outcome.add_to(app);
  return [options] { return run(*options); };
}

const Command kProve{"prove",
                     "Fit a make to its live traffic, and admit it once it is shown to be safe as a witness",
                     declare};

}  // namespace
}  // namespace harborline::cli

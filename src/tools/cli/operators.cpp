#include "admin/operators.h"

#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::string name;
  std::filesystem::path home;
  Outcome outcome;
};

int add(Options& options) {
  options.outcome.published(admin::add_operator(cluster::Directory(options.directory), options.name,
                                                cluster::Directory(options.home)));
  options.outcome.say(fmt::format("{} now gives `--dir {}`.", options.name, options.home.string()));
  return options.outcome.print();
}

int list(Options& options) {
  link::OperatorClient client{cluster::Directory(options.directory)};
  client.require_accepted();
  const auto cluster = client.cluster();
  for (const cluster::Operator& each : cluster->operators) {
    options.outcome["operators"].push_back(each.name);
    options.outcome.say(each.name);
  }
  return options.outcome.print();
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  CLI::App* adding =
      app.add_subcommand("add", "Give a person a key of their own, so that their acts bear their name");
  adding->add_option("name", options->name, "The name on their records")->required();
  adding->add_option("--out", options->home, "The directory to make for them")->required();
  for (CLI::App* parser : {adding, app.add_subcommand("list", "Name the operators")}) {
    add_directory(*parser, options->directory);
    options->outcome.add_to(*parser);
  }
  return [options, adding] { return adding->parsed() ? add(*options) : list(*options); };
}

const Command kOperators{"operators", "Add and list the people who may operate a cluster", declare};

}  // namespace
}  // namespace harborline::cli

#include "admin/operators.h"

#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::string name;
  std::filesystem::path home;
  std::string role_name = cluster::kRoleNames.front();
  Outcome outcome;

  cluster::Role role() const {
    return static_cast<cluster::Role>(
        std::find(cluster::kRoleNames.begin(), cluster::kRoleNames.end(), role_name) -
        cluster::kRoleNames.begin());
  }
};

int add(Options& options) {
  options.outcome.published(admin::add_operator(cluster::Directory(options.directory), options.name,
                                                options.role(), cluster::Directory(options.home)));
  options.outcome.say(fmt::format("{} now gives `--dir {}`.", options.name, options.home.string()));
  return options.outcome.print();
}

int set_role(Options& options) {
  admin::Publication next{cluster::Directory(options.directory)};
  admin::set_role(next, options.name, options.role());
  const admin::Published published = next.publish();
  options.outcome.published(published);
  options.outcome.print();
  return revocation_status(published);
}

int list(Options& options) {
  link::OperatorClient client{cluster::Directory(options.directory)};
  client.require_accepted();
  const auto cluster = client.cluster();
  for (const cluster::Operator& each : cluster->operators) {
    options.outcome["operators"].push_back(each.name);
    const char* role = cluster::kRoleNames.at(raw(each.role));
    options.outcome["roles"][each.name] = role;
    options.outcome.say(each.role == cluster::Role::kAdministrator ? each.name
                                                                   : fmt::format("{} ({})", each.name, role));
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
  const CLI::IsMember is_role(
      std::vector<std::string>(cluster::kRoleNames.begin(), cluster::kRoleNames.end()), CLI::ignore_case);
  adding->add_option("--role", options->role_name, "What they may do")
      ->transform(is_role)
      ->capture_default_str();
  CLI::App* setting = app.add_subcommand("role", "Change what an operator may do");
  setting->add_option("name", options->name, "The operator")->required();
  setting->add_option("role", options->role_name, "The new role")->transform(is_role)->required();
  CLI::App* listing =
      app.add_subcommand("list", "Name the operators, and the role of each that is no administrator");
  for (CLI::App* parser : {adding, setting, listing}) {
    add_directory(*parser, options->directory);
    options->outcome.add_to(*parser);
  }
  return [=] { return (adding->parsed() ? add : setting->parsed() ? set_role : list)(*options); };
}

const Command kOperators{"operators",
                         "Add and list the people who may operate a cluster, and set their roles", declare};

}  // namespace
}  // namespace harborline::cli

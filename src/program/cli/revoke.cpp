#include "admin/enrolment.h"
#include "admin/membership.h"
#include "admin/operators.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> vehicles;
  std::string node;
  std::string operator_name;
  bool force = false;
  Outcome outcome;
};

int run(Options& options) {
  admin::Publication next{cluster::Directory(options.directory)};
  const admin::Risk risk = options.force ? admin::Risk::kAccept : admin::Risk::kRefuse;
  for (const std::string& name : options.vehicles) admin::revoke_vehicle(next, name, risk);
  if (!options.operator_name.empty()) admin::revoke_operator(next, options.operator_name);
  if (!options.node.empty()) admin::revoke_node(next, options.node, risk);
  const admin::Published published = next.publish(risk);
  options.outcome.published(published);
  if (!options.node.empty()) options.outcome.warn_of_stranded(next);
  options.outcome.print();
  return revocation_status(published);
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  CLI::App* whose = app.add_option_group("Whose key")->require_option();
  whose->add_option("--vehicle", options->vehicles,
                    "Vehicles. Their dossiers are kept, and `rekey` admits them again");
  whose->add_option("--node", options->node, "A node, for good. Its regions move to the others");
  whose->add_option("--operator", options->operator_name, "An operator");
  app.add_flag("--force", options->force,
               "Even while most nodes are silent, a vehicle that is not on record, or a node without which a "
               "region stops");
  options->outcome.add_to(app);
  return [options] { return run(*options); };
}

const Command kRevoke{"revoke", "Shut out the key of a vehicle, a node or an operator", declare};

}  // namespace
}  // namespace harborline::cli

#include "admin/enrolment.h"
#include "admin/erasure.h"
#include "admin/nodes_file.h"
#include "admin/operators.h"
#include "admin/survey_text.h"
#include "backup/earlier_backup.h"
#include "backup/restoring.h"
#include "backup/taking.h"
#include "base/counted.h"
#include "base/utc.h"
#include "binding/gateways.h"
#include "cli/command.h"
#include "cli/outcome.h"
#include "cluster/revocations.h"
#include "link/dial.h"

namespace harborline::cli {
namespace {

void describe(const backup::Backup& backup, Outcome& outcome) {
  const backup::Contents contents = backup::contents_of(backup);
  outcome["began"] = unix_seconds(backup.began);
  outcome["dossiers"] = contents.dossiers;
  outcome["flagged"] = contents.flagged;
  outcome["flags"] = contents.flags;
  outcome["events"] = contents.events;
  outcome["ledger_entries"] = backup.ledger_entries;
  outcome.say(fmt::format("The backup of {} is whole. It has {}, of which {} flagged, {} and {} about them.",
                          utc_text(backup.began), counted(contents.dossiers, "dossier"), contents.flagged,
                          counted(contents.flags, "flag"), counted(contents.events, "decision")));
}

struct BackupOptions {
  std::filesystem::path directory;
  std::filesystem::path out;
  std::filesystem::path to_check;
  Duration patience = 20s;
  Outcome outcome;
};

int back_up(BackupOptions& options) {
  if (!options.to_check.empty()) {
    describe(backup::read_backup(options.to_check), options.outcome);
    return options.outcome.print();
  }
  const cluster::Directory directory(options.directory);
  require_apart(directory.own_files(), {options.out});
  if (options.out == "-" || (exists(options.out) && !is_regular_file(options.out)))
    throw Error("--out needs a plain file, since the backup is read back");
  const backup::Backup backup = backup::take_backup(directory, options.patience);
  backup::keep_if_last_copy(options.out, backup, *directory.cluster_file().cluster);
  backup::write_backup(options.out, backup);
  describe(backup, options.outcome);
  if (backup.ledger_entries >= directory.cluster_file().cluster->ledger_entries)
    return options.outcome.print();
  fmt::print(stderr, "It lacks pseudonyms' bindings. Take it in the directory where `bind` is run.\n");
  return options.outcome.print(1);
}

Action declare_backup(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  CLI::Option* directory = app.add_option("--dir", options->directory, "The cluster's directory");
  CLI::App* what = app.add_option_group("What to do")->require_option(1);
  what->add_option("--out", options->out, "Write a backup to this file")->needs(directory);
  what->add_option("--check", options->to_check, "Read every record of this backup, and say what it has");
  add_seconds(app, "--timeout", options->patience,
              "Give up on a region that gives nothing for this many seconds (default: 20)");
  options->outcome.add_to(app);
  return [options] { return back_up(*options); };
}

struct RestoreOptions {
  std::filesystem::path directory;
  std::filesystem::path backup;
  std::filesystem::path nodes_file;
  FoundingOptions local;
  Paths cluster_files;
  std::vector<std::string> vehicles;
  std::vector<std::string> erased;
  std::vector<std::string> gateways;
  std::vector<std::string> operators;
  bool force = false;
  Outcome outcome;
};

std::vector<cluster::Node> nodes_in(const RestoreOptions& options, const std::vector<cluster::Node>& old) {
  if (!options.nodes_file.empty()) return admin::read_nodes_file(options.nodes_file);
  FoundingOptions local = options.local;
  if (local.node_count == 0) return old;
  if (!local.base_port && !old.empty()) local.base_port = old.front().endpoint.port;
  return local.local_nodes();
}

// Vehicles know only addresses, and a new node tells them of itself when it is sent what was meant for one of
// its predecessors.
void name_addresses_to_forward(const std::vector<cluster::Node>& old, const cluster::Cluster& cluster,
                               Outcome& outcome) {
  const auto address_of = [](const cluster::Node& node) {
    return fmt::format(fmt::runtime(contains(node.host, ':') ? "[{}]:{}" : "{}:{}"), node.host,
                       node.endpoint.port);
  };
  outcome["forward"] = nlohmann::json::array();
  const std::vector<cluster::Node> nodes = cluster::resolved(cluster.nodes);
  std::set<std::string> named;
  for (const cluster::Node& gone : cluster::resolved(old)) {
    const auto has_its_address = [&](const cluster::Node& node) {
      return !node.is_revoked() && node.has_address_of(gone);
    };
    if (std::ranges::any_of(nodes, has_its_address) || !named.insert(address_of(gone)).second) continue;
    const auto listed = std::ranges::find(nodes, gone.key, &cluster::Node::key);
    const cluster::Node* heir = listed != nodes.end() ? cluster.find(listed->heirs_name()) : nullptr;
    if (heir == nullptr) heir = cluster.find(cluster.active_nodes().front());
    if (outcome["forward"].empty())
      outcome.say("Vehicles look for the cluster where its nodes were. Forward UDP and TCP, where you can:");
    outcome["forward"].push_back({{"from", address_of(gone)}, {"to", address_of(*heir)}});
    outcome.say(fmt::format("  from {} to {}", address_of(gone), address_of(*heir)));
  }
}

void require_stopped(const admin::Survey& survey, const RestoreOptions& options) {
  std::vector<std::string> refusing;
  for (const admin::NodeView& view : survey.nodes) {
    if (view.silence == link::kKeyRefused) refusing.push_back(view.node.name);
  }
  const bool is_refused = survey.shut_out || !refusing.empty();
  if (is_refused && options.cluster_files.empty()) {
    throw Error(
        "the cluster is running on {}, and refuses this directory's operator, so it can't be asked which "
        "keys are "
        "revoked. Copy nodes/NAME/cluster from there, and give it with --cluster",
        refusing.empty() ? "some node" : admin::some_of(refusing));
  }
  const auto is_led = [](const admin::RegionView& region) { return region.leader.has_value(); };
  if (!options.force && (is_refused || std::ranges::any_of(survey.regions, is_led))) {
    throw Error(
        "the cluster is running. A restore revokes all its nodes, and loses what they have recorded since "
        "the backup. Stop them, or give --force");
  }
  if (is_refused)
    fmt::print(
        stderr,
        "Running nodes refuse this operator. Their revocations count only if a --cluster file has them.\n");
}

void warn_of_strangers(admin::Publication& next, const std::vector<std::string>& names) {
  const auto is_known = [&](VehicleId vehicle) { return admin::is_on_record(next, vehicle); };
  for (const std::string& name : names) {
    if (std::ranges::none_of(admin::vehicles_meant_by(next, name), is_known))
      fmt::print(stderr, "No vehicle named \"{}\" is on record. That name is shut out all the same.\n", name);
  }
}

// The same restore may be run again, when its gateways and operators are gone already.
void revoke_keys(admin::Publication& next, const RestoreOptions& options) {
  const cluster::Cluster& draft = next.draft();
  const auto has_act = [&](const char* kind, const std::string& name) {
    return std::ranges::any_of(
        draft.history, [&](const cluster::Act& act) { return act.kind == kind && act.subject == name; });
  };
  for (const std::string& name : options.vehicles) admin::revoke_vehicle(next, name, admin::Risk::kAccept);
  for (const std::string& name : options.gateways) {
    const auto is_it = [&](const auto& entry) {
      return entry.second.name == name && !entry.second.is_revoked;
    };
    if (std::ranges::any_of(draft.gateways, is_it) || !has_act(cluster::kGatewayRevoked, name))
      binding::revoke_gateway(next, name);
  }
  for (const std::string& name : options.operators) {
    if (contains(draft.operators, name, &cluster::Operator::name) ||
        !has_act(cluster::kOperatorRevoked, name))
      admin::revoke_operator(next, name);
  }
}

void say_what_is_left_out(const backup::Lineage& lineage, const cluster::Cluster& cluster, Outcome& outcome) {
  std::vector<std::string> drained;
  for (const cluster::Node& node : cluster.nodes) {
    if (node.standing == cluster::Standing::kDrained) drained.push_back(node.name);
  }
  if (!drained.empty())
    outcome.say(
        fmt::format("{} will have no regions until `nodes restore`, as before.", admin::some_of(drained)));
  outcome["lacks_settings"] = lineage.lacks_settings;
  if (lineage.lacks_settings) {
    outcome.say(
        "An earlier restore lacked some changes that these files have, and the cluster has been changed "
        "since. "
        "So only their revocations are taken. For their settings instead, restore in a new directory.");
  }
}

int restore(RestoreOptions& options) {
  Outcome& outcome = options.outcome;
  const backup::Backup backup = backup::read_backup(options.backup);
  describe(backup, outcome);
  const cluster::Directory directory(options.directory);
  backup::furnish(directory, backup, options.cluster_files);

  admin::Publication next(directory);
  require_stopped(next.before(), options);
  const std::filesystem::path note_file = options.backup.string() + ".restored";
  const backup::Lineage lineage = backup::catch_up(next, backup, options.cluster_files, note_file);
  warn_of_strangers(next, options.vehicles);
  warn_of_strangers(next, options.erased);
  backup::restore(next, backup, nodes_in(options, lineage.nodes), options.erased, note_file);
  revoke_keys(next, options);
  const auto cluster = next.publish(admin::Risk::kAccept).cluster;

  outcome["incarnation"] = cluster->incarnation;
  outcome.say(fmt::format("It is restored for {}, and {}.",
                          counted(cluster->active_nodes().size(), "new node"),
                          backup::loss_since(backup, std::max(read_clocks().wall, backup.began))));
  outcome.say(fmt::format("Keys are shut out, and vehicles erased, as of version {} of the cluster file.",
                          next.before().cluster->version));
  outcome.say(fmt::format("Deploy the folders in {}, or start them here with `harborline up`.",
                          directory.nodes_path().string()));
  say_what_is_left_out(lineage, *cluster, outcome);
  name_addresses_to_forward(lineage.known_nodes, *cluster, outcome);
  warn_if_unprotected(*cluster);
  return outcome.print();
}

Action declare_restore(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  app.add_option("--dir", options->directory,
                 "The cluster's directory, or a new one that has its authority.key")
      ->required();
  app.add_option("--from", options->backup, "The backup")->required();
  options->local.add_nodes_to(app);
  app.add_option("--nodes-file", options->nodes_file, "The new nodes, as for `init` (default: as they were)")
      ->excludes("--nodes", "--base-port");
  app.get_option("--base-port")
      ->needs("--nodes")
      ->description("They use two ports each, from here (default: where the first node was)");
  app.add_option("--cluster", options->cluster_files,
                 "Cluster files that may be later than the backup's, such as an operator's or a node's");
  app.add_option("--revoke-vehicle", options->vehicles, "Shut these out before any vehicle is served");
  app.add_option("--revoke-gateway", options->gateways, "The same for gateways");
  app.add_option("--revoke-operator", options->operators, "The same for operators");
  app.add_option("--erase-vehicle", options->erased,
                 "Vehicles that were erased after the latest cluster file that is left");
  app.add_flag("--force", options->force, "Even if the cluster is running");
  options->outcome.add_to(app);
  return [options] { return restore(*options); };
}

const Command kBackup{"backup", "Copy a running cluster's whole record to one file", declare_backup};
const Command kRestore{"restore", "Replace every node of a cluster with ones that start from a backup",
                       declare_restore};

}  // namespace
}  // namespace harborline::cli

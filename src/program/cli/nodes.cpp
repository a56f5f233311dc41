#include "admin/membership.h"
#include "admin/nodes_file.h"
#include "admin/upgrade.h"
#include "base/counted.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::string name;
  std::string address;
  std::string zone;
  std::filesystem::path nodes_file;
  std::vector<std::string> names;
  bool force = false;
  bool backups_destroyed = false;
  admin::StartOptions start;
  Outcome outcome;
};

int restart(Options& options) {
  const auto names =
      admin::restart_nodes(cluster::Directory(options.directory), options.names, options.zone, options.start);
  options.outcome["restarted"] = names;
  options.outcome.say(fmt::format("Restarted {}.", counted(names.size(), "node")));
  return options.outcome.print();
}

std::string how_to_start(const cluster::Directory& directory, const cluster::Node& node) {
  if (node::is_local(node)) return fmt::format("Start {} with `harborline up`.", node.name);
  return fmt::format("Copy {} and {} to {}, and start the node there.", directory.cluster_path().string(),
                     directory.node(node.name).root().string(), node.host);
}

std::vector<cluster::Node> zoned_nodes(const Options& options) {
  if (!options.nodes_file.empty()) {
    std::vector<cluster::Node> nodes = admin::read_nodes_file(options.nodes_file);
    if (std::ranges::all_of(nodes, &std::string::empty, &cluster::Node::zone))
      throw Error("{}: it gives no zone: head a column \"zone\"", options.nodes_file.string());
    return nodes;
  }
  if (options.names.empty()) throw Error("give NODE=ZONE, or --nodes-file");
  std::vector<cluster::Node> nodes;
  for (const std::string& pair : options.names) {
    const std::size_t sign = pair.find('=');
    if (sign == std::string::npos) throw Error("\"{}\" is not NODE=ZONE", pair);
    nodes.push_back({.name = pair.substr(0, sign), .zone = pair.substr(sign + 1)});
  }
  return nodes;
}

// A replacement that would be refused must not drain the node, so it is drafted first.
bool must_unseat_first(const Options& options) {
  admin::Publication trial{cluster::Directory(options.directory)};
  if (!admin::needs_unseating(trial.before(), options.name)) return false;
  admin::replace_node(trial, options.name, options.address, options.zone, admin::Risk::kRefuse);
  return true;
}

int change(Options& options, const std::string& verb) {
  if (verb == "replace" && !options.force && must_unseat_first(options))
    admin::unseat(cluster::Directory(options.directory), options.name);
  admin::Publication next{cluster::Directory(options.directory)};
  const admin::Risk risk = options.force ? admin::Risk::kAccept : admin::Risk::kRefuse;
  if (verb == "add" && !options.backups_destroyed) admin::require_room_to_grow(next.draft());
  if (verb == "add") admin::add_node(next, options.name, options.address, options.zone);
  if (verb == "replace") admin::replace_node(next, options.name, options.address, options.zone, risk);
  if (verb == "drain") admin::drain_node(next, options.name);
  if (verb == "restore") admin::restore_node(next, options.name);
  if (verb == "zone") admin::set_zones(next, zoned_nodes(options));
  options.outcome.published(next.publish(risk));
  if (verb == "replace") options.outcome.warn_of_stranded(next);
  if (verb == "add" || verb == "replace")
    options.outcome.say(how_to_start(next.directory(), next.draft().nodes.back()));
  options.outcome.say("`harborline status --wait 60` returns once the replicas have moved.");
  return options.outcome.print();
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  const auto verb = [&](const char* name, const char* summary) {
    CLI::App* parser = app.add_subcommand(name, summary);
    add_directory(*parser, options->directory);
    options->outcome.add_to(*parser);
    return parser;
  };
  const auto on_one_node = [&](const char* name, const char* summary) {
    CLI::App* parser = verb(name, summary);
    parser->add_option("name", options->name, "The node")->required();
    return parser;
  };
  CLI::App* add = on_one_node("add", "List a new node, and give it a share of the regions");
  add->add_option("address", options->address, "HOST[:PORT] (default: on this machine)");
  add->add_option("--zone", options->zone, "Nodes of one zone may all fail together");
  add->add_flag("--backups-destroyed", options->backups_destroyed,
                "To grow from one or two nodes: no copy of their machines is left");
  CLI::App* zone = verb("zone", "Say which nodes may fail together, and spread each region over the zones");
  CLI::Option* pairs =
      zone->add_option("zones", options->names, "NODE=ZONE for each node, or NODE= for none");
  zone->add_option("--nodes-file", options->nodes_file, "As for `init`, with a column headed zone")
      ->excludes(pairs);
  on_one_node("drain", "Move all of a node's regions to the others");
  on_one_node("restore", "Give a drained node a share of the regions again");
  CLI::App* replace = on_one_node("replace", "Revoke a node, and give its name and regions to a new one");
  replace->add_option("address", options->address, "HOST[:PORT] (default: the old node's)");
  replace->add_option("--zone", options->zone, "Its zone (default: the old node's)");
  replace->add_flag("--force", options->force, "Even if a region then stops until you vouch");
  CLI::App* rolling = verb("restart", "Restart nodes zone by zone, with no break in service");
  CLI::Option* names = rolling->add_option("names", options->names, "The nodes (default: all)");
  rolling->add_option("--zone", options->zone, "Only this zone's nodes")->excludes(names);
  add_start_options(*rolling, options->start);
  return [options, &app, rolling] {
    return rolling->parsed() ? restart(*options)
                             : change(*options, app.get_subcommands().front()->get_name());
  };
}

const Command kNodes{
    "nodes", "Add, drain, replace and restart a running cluster's nodes, and set their zones", declare};

}  // namespace
}  // namespace harborline::cli

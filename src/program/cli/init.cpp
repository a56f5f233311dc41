#include "admin/nodes_file.h"
#include "admin/survey_text.h"
#include "base/counted.h"
#include "cli/cluster_options.h"
#include "cli/command.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path nodes_file;
  FoundingOptions founding;
};

// A slip in the nodes file, or a title in it, passes for a host name.
void warn_of_unknown_hosts(const cluster::Cluster& cluster) {
  std::vector<std::string> hosts;
  for (const cluster::Node& node : cluster.nodes) {
    if (!node.is_resolved()) hosts.push_back(node.host);
  }
  if (!hosts.empty()) fmt::print(stderr, "These hosts don't resolve from here: {}.\n", admin::some_of(hosts));
}

int run(const Options& options) {
  const FoundingOptions& founding = options.founding;
  if (options.nodes_file.empty() && founding.node_count == 0) throw Error("give --nodes-file or --nodes");
  const cluster::Directory directory(options.directory);
  const cluster::Cluster cluster =
      founding.found(directory, options.nodes_file.empty() ? founding.local_nodes()
                                                           : admin::read_nodes_file(options.nodes_file));
  fmt::print("Founded a cluster of {} and {} in {}.\n", counted(cluster.nodes.size(), "node"),
             counted(cluster.city->region_count(), "region"), directory.root().string());
  if (!options.nodes_file.empty())
    fmt::print(
        "Each node's machine needs the file `cluster` and its own folder under `nodes`, and no more.\n");
  warn_of_unknown_hosts(*directory.cluster_file().cluster);
  warn_if_unprotected(cluster);
  return 0;
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  options->founding.add_to(app);
  app.get_option("--city")->required();
  app.add_option("--nodes-file", options->nodes_file,
                 "Nodes on separate machines, one a line: NAME HOST[:PORT]. Or a CSV with the columns name, "
                 "address, port and zone")
      ->excludes("--nodes", "--base-port");
  return [options] { return run(*options); };
}

const Command kInit{"init", "Found a cluster: its keys, its cluster file and its nodes' first data", declare};

}  // namespace
}  // namespace harborline::cli

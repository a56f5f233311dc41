#include "cli/cluster_options.h"
#include "cli/command.h"

namespace harborline::cli {
namespace {

// The exit status after which a supervisor should not start the node again.
constexpr int kStaysDown = 3;

struct Options {
  std::filesystem::path directory;
  node::Options node;
};

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("--name", options->node.name, "Which node to be (default: the only one in the directory)");
  add_threads(app, options->node.threads);
  app.add_option("--metrics-address", options->node.metrics_address, "Where to serve /metrics and /health")
      ->capture_default_str();
  app.add_flag(
      "--unsupervised", options->node.unsupervised,
      "Nothing will start it again, so it refuses an order to restart, and restarts itself if it crashes");
  app.add_option("--crashes", options->node.crashes)->check(CLI::Range(0, 4))->group("");
  return [options] {
    try {
      node::run_node(cluster::Directory(options->directory), options->node);
    } catch (const node::StaysDown& cause) {
      fmt::print(stderr, "harborline: {}\n", cause.what());
      return kStaysDown;
    }
    return 0;
  };
}

const Command kNode{"node", "Run one node, until SIGTERM has it hand over its regions and stop", declare};

}  // namespace
}  // namespace harborline::cli

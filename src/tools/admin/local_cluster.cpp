#include "admin/local_cluster.h"

#include <utility>

#include "admin/processes.h"
#include "admin/survey_text.h"
#include "base/cores.h"
#include "base/error.h"
#include "node/node.h"
#include "node/process_lock.h"

namespace harborline::admin {
namespace {

// A node that was killed a moment ago may still hold its port, so a start that fails is tried again.
constexpr int kMaxStarts = 3;
// Once every node answers, regions take a fraction of a second. So long with no change means stuck.
constexpr Duration kStuckAfter = 8s;
// How long to wait for replicas to catch up once all is served. A node may stop safely only after they have.
constexpr Duration kCatchUpTimeout = 3s;

// Keeps starting the nodes that are not running.
class Starter {
 public:
  Starter(const cluster::Directory& directory, const cluster::Cluster& cluster, std::size_t threads)
      : directory_(directory) {
    std::vector<cluster::Node> local = cluster.nodes;
    std::erase_if(local,
                  [](const cluster::Node& node) { return node.is_revoked() || !node::is_local(node); });
    if (local.empty())
      throw Error("this cluster's nodes are on other machines: run `harborline node` on each");
    const std::size_t cores = available_cores() / local.size();
    for (const cluster::Node& node : local)
      starts_[node.name].threads = threads > 0 ? threads : node::default_lanes(cluster, node.id, cores);
  }

  void start_missing() {
    for (auto& [name, start] : starts_) {
      const cluster::NodeFolder folder = directory_.node(name);
      if (start.child) {
        const auto cause = cause_of_exit(*start.child, folder);
        if (!cause) continue;
        start.child.reset();
        start.failure = *cause;
      }
      if (node::running_process(folder) || start.count == kMaxStarts) continue;
      start.child = spawn_node(directory_, name, start.threads);
      ++start.count;
    }
  }

  // Whether the node may yet answer by itself.
  bool is_coming(const std::string& name) const {
    const auto start = starts_.find(name);
    if (start == starts_.end()) return false;
    if (const auto process = node::running_process(directory_.node(name))) return !is_paused(*process);
    return !has_failed(name, start->second);
  }

  std::string failures() const {
    std::string text;
    for (const auto& [name, start] : starts_) {
      if (has_failed(name, start)) text += fmt::format("{} did not start: {}\n", name, start.failure);
    }
    return text;
  }

 private:
  struct Start {
    std::size_t threads = 1;
    std::optional<pid_t> child;
    int count = 0;
    std::string failure;
  };

  bool has_failed(const std::string& name, const Start& start) const {
    return !start.child && start.count == kMaxStarts && !node::running_process(directory_.node(name));
  }

  const cluster::Directory& directory_;
  std::map<std::string, Start> starts_;
};

std::size_t replicas_catching_up(const Survey& survey) {
  const auto is_behind = [](const replica::ReplicaStatus& replica) {
    return replica.role == replica::Role::kRecovering || !replica.trouble.empty();
  };
  std::size_t count = 0;
  for (const NodeView& view : survey.nodes)
    count += view.status ? std::ranges::count_if(view.status->replicas, is_behind) : 0;
  return count;
}

}  // namespace

Survey bring_up(const cluster::Directory& directory, const StartOptions& options) {
  link::OperatorClient client(directory);
  Starter starter(directory, *client.cluster(), options.threads);
  starter.start_missing();
  std::pair<std::size_t, std::size_t> progress;
  Instant last_change = read_clocks().mono;
  Survey survey = survey_until(client, options.timeout, [&](const Survey& latest) {
    starter.start_missing();
    const Instant now = read_clocks().mono;
    const bool any_coming = std::ranges::any_of(latest.nodes, [&](const NodeView& view) {
      return !view.status && starter.is_coming(view.node.name);
    });
    const std::pair reached{latest.regions_served(), replicas_catching_up(latest)};
    if (std::exchange(progress, reached) != reached || any_coming) last_change = now;
    if (any_coming) return false;
    if (!starter.failures().empty()) return true;
    if (!latest.all_led()) return now - last_change > kStuckAfter;
    return reached.second == 0 || now - last_change > kCatchUpTimeout;
  });
  if (const std::string failures = starter.failures(); !failures.empty() || !survey.all_led()) {
    throw Error("{} of {} regions are served.\n{}{}", survey.regions_served(), survey.regions.size(),
                failures, troubles_text(survey));
  }
  return survey;
}

std::size_t bring_down(const cluster::Directory& directory) {
  // By folder, so that it works with a damaged cluster file, and on revoked nodes.
  return stop_nodes(directory.node_folders(), Stop::kAtOnce);
}

}  // namespace harborline::admin

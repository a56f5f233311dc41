#include "admin/upgrade.h"

#include "admin/processes.h"
#include "admin/survey_text.h"
#include "admin/zones.h"
#include "base/contains.h"
#include "node/node.h"

namespace harborline::admin {
namespace {

constexpr Duration kOrderTimeout = 2s;

std::vector<std::string> names_of(std::span<const cluster::Node> nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), &cluster::Node::name);
  return names;
}

std::vector<cluster::Node> chosen_nodes(const cluster::Cluster& cluster,
                                        const std::vector<std::string>& names, const std::string& zone) {
  for (const std::string& name : names) cluster.named(name);
  const std::string spelled = zone_named(zone, cluster.nodes);
  std::vector<cluster::Node> nodes;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(nodes), [&](const cluster::Node& node) {
    return !node.is_revoked() && (names.empty() || contains(names, node.name)) &&
           (zone.empty() || node.zone == spelled);
  });
  if (nodes.empty()) throw Error("no node is in the zone \"{}\"", zone);
  std::ranges::stable_sort(nodes, {}, &cluster::Node::zone);
  return nodes;
}

// They tell one run of a node from another. Empty if it is silent.
std::vector<Instant> starts_of(const Survey& survey, NodeId node) {
  const auto view = std::ranges::find(survey.nodes, node, [](const NodeView& each) { return each.node.id; });
  return view != survey.nodes.end() && view->status ? view->status->starts : std::vector<Instant>{};
}

void end_and_start(const cluster::Directory& directory, link::OperatorClient& client,
                   std::span<const cluster::Node> nodes, const StartOptions& options) {
  std::vector<cluster::NodeFolder> unsupervised;
  for (const cluster::Node& node : nodes) {
    const cluster::NodeFolder folder = directory.node(node.name);
    if (node::is_local(node) && std::filesystem::exists(folder.key_path())) {
      unsupervised.push_back(folder);
    } else {
      client.require_allowed(host::RestartNode{});
      client.ask(node.id, host::RestartNode{}, kOrderTimeout);
    }
  }
  if (unsupervised.empty()) return;
  stop_nodes(unsupervised, Stop::kAfterHandover);
  bring_up(directory, options);
}

}  // namespace

std::vector<cluster::Node> next_to_restart(const Survey& survey, std::span<const cluster::Node> waiting) {
  std::vector<cluster::Node> step;
  std::set<NodeId> needed;
  for (const cluster::Node& node : waiting) {
    if (node.zone != waiting.front().zone || needed.contains(node.id)) continue;
    step.push_back(node);
    for (const RegionView& region : survey.regions) {
      if (contains(region.replicas, node.id)) needed.insert(region.replicas.begin(), region.replicas.end());
    }
  }
  return step;
}

std::vector<std::string> restart_nodes(const cluster::Directory& directory,
                                       const std::vector<std::string>& names, const std::string& zone,
                                       const StartOptions& options) {
  link::OperatorClient client(directory);
  std::vector<cluster::Node> waiting = chosen_nodes(*client.cluster(), names, zone);
  std::vector<std::string> all = names_of(waiting);
  Survey survey = survey_until(client, options.timeout, &Survey::is_settled);
  if (!survey.is_settled())
    throw Error("every node was left running, since the cluster is not whole.\n{}", troubles_text(survey));
  while (!waiting.empty()) {
    const std::vector<cluster::Node> step = next_to_restart(survey, waiting);
    fmt::print(stderr, "restarting {}\n", fmt::join(names_of(step), ", "));
    end_and_start(directory, client, step, options);
    const Survey before = std::move(survey);
    const auto is_done = [&](const Survey& latest) {
      return latest.is_settled() && std::ranges::all_of(step, [&](const cluster::Node& node) {
               const std::vector<Instant> starts = starts_of(latest, node.id);
               return !starts.empty() && !contains(starts_of(before, node.id), starts.front());
             });
    };
    survey = survey_until(client, options.timeout, is_done);
    if (!is_done(survey)) {
      throw Error("the cluster is not whole again after the restart of {}.\n{}To go on, name these nodes: {}",
                  some_of(names_of(step)), troubles_text(survey), fmt::join(names_of(waiting), " "));
    }
    std::erase_if(waiting,
                  [&](const cluster::Node& node) { return contains(step, node.id, &cluster::Node::id); });
  }
  return all;
}

bool raise_format(Publication& next) {
  next.require_newest();
  const Format wanted = spoken_formats().newest;
  std::vector<std::string> unable;
  for (const NodeView& view : next.before().nodes) {
    if (!view.status) {
      unable.push_back(view.node.name + " (no answer)");
    } else if (!view.status->formats.has(wanted)) {
      unable.push_back(fmt::format("{} (speaks {})", view.node.name, to_string(view.status->formats)));
    } else if (next.draft().format == wanted && view.status->formats.newest > wanted) {
      throw Error("{} speaks a later format than this program: install its release here first",
                  view.node.name);
    }
  }
  if (next.draft().format == wanted) return false;
  if (!unable.empty()) {
    throw Error("format {} would shut out {}. Have each run this release, or revoke it", to_string(wanted),
                fmt::join(unable, ", "));
  }
  next.note("format_raised", to_string(wanted), "from " + to_string(next.draft().format));
  next.draft().format = wanted;
  return true;
}

}  // namespace harborline::admin

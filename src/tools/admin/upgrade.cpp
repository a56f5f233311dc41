#include "admin/upgrade.h"

#include <thread>

#include "admin/processes.h"
#include "admin/survey_text.h"
#include "admin/zones.h"
#include "base/contains.h"
#include "node/node.h"

namespace harborline::admin {
namespace {

constexpr Duration kOrderTimeout = 2s;
// For most of the panel to store a mark of each region, and two commits.
constexpr Duration kChartersWithin = 15s;
// Two commands that claimed at the same moment try again after a random part of this.
constexpr Duration kClaimAgainWithin = 300ms;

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

bool shares_a_node(std::span<const cluster::Node> some, std::span<const cluster::Node> others) {
  return std::ranges::any_of(
      some, [&](const cluster::Node& node) { return contains(others, node.id, &cluster::Node::id); });
}

std::string how_to_go_on(std::span<const cluster::Node> waiting) {
  if (waiting.empty()) return "No node is left to restart.";
  return fmt::format("To go on, name these nodes: {}", fmt::join(names_of(waiting), " "));
}

// Returns a refusal, if any node gives one. A node forgets its claim as it restarts, so a command that has
// most of them keeps those, and any other gives way.
std::string claim_restarts(link::OperatorClient& client) {
  std::string refusal;
  int lead = 0;
  for (const auto& [node, replies] : client.ask_all(host::ClaimRestarts{}, kOrderTimeout)) {
    if (std::holds_alternative<host::Done>(replies.front())) ++lead;
    if (const auto* failed = std::get_if<host::Failed>(&replies.front())) {
      refusal = failed->cause;
      --lead;
    }
  }
  if (!refusal.empty() && lead <= 0) client.ask_all(host::ClaimRestarts{.wanted = false}, kOrderTimeout);
  return refusal;
}

// Until the cluster is whole in a survey that began once no other command could take a node away.
Survey await_turn(link::OperatorClient& client, Duration timeout, std::string& refusal) {
  for (const Instant deadline = read_clocks().mono + timeout;;) {
    refusal = claim_restarts(client);
    Survey survey = take_survey(client);
    // Nodes that were silent a moment ago may have answered the survey.
    if (refusal.empty() && survey.is_settled()) refusal = claim_restarts(client);
    if ((refusal.empty() && survey.is_settled()) || read_clocks().mono >= deadline) return survey;
    std::this_thread::sleep_for(Duration{wire::random_number() % kClaimAgainWithin.count()});
  }
}

void end_and_start(const cluster::Directory& directory, link::OperatorClient& client,
                   std::span<const cluster::Node> nodes, const StartOptions& options) {
  std::vector<cluster::NodeFolder> unsupervised;
  for (const cluster::Node& node : nodes) {
    const cluster::NodeFolder folder = directory.node(node.name);
    if (node::is_local(node) && std::filesystem::exists(folder.key_path())) {
      unsupervised.push_back(folder);
    } else {
      for (const link::Reply& reply : client.ask(node.id, host::RestartNode{}, kOrderTimeout)) {
        if (const auto* failed = std::get_if<host::Failed>(&reply))
          throw Error("{} was left running, since {}", node.name, failed->cause);
      }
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
  client.require_allowed(host::RestartNode{});
  std::vector<std::string> restarted;
  while (!waiting.empty()) {
    std::string rival;
    const Survey before = await_turn(client, options.timeout, rival);
    if (!rival.empty() || !before.is_settled()) {
      throw Error("{} left running, since {}.\n{}{}",
                  restarted.empty() ? "every node was" : "the other nodes were",
                  rival.empty() ? "the cluster is not whole" : rival, troubles_text(before),
                  restarted.empty() ? "" : how_to_go_on(waiting));
    }
    // The cluster is whole, so a silent node has no replica.
    std::erase_if(waiting, [&](const cluster::Node& node) {
      const bool is_silent = starts_of(before, node.id).empty();
      if (is_silent) fmt::print(stderr, "leaving out {}, which is silent and has no replica\n", node.name);
      return is_silent;
    });
    if (waiting.empty()) break;
    const std::vector<cluster::Node> step = next_to_restart(before, waiting);
    fmt::print(stderr, "restarting {}\n", fmt::join(names_of(step), ", "));
    end_and_start(directory, client, step, options);
    const Survey after = survey_until(client, options.timeout, [&](const Survey& latest) {
      std::erase_if(waiting, [&](const cluster::Node& node) {
        const std::vector<Instant> starts = starts_of(latest, node.id);
        return contains(step, node.id, &cluster::Node::id) && !starts.empty() &&
               !contains(starts_of(before, node.id), starts.front());
      });
      return latest.is_settled() && !shares_a_node(step, waiting);
    });
    if (!after.is_settled() || shares_a_node(step, waiting)) {
      throw Error("{} after the restart of {}.\n{}{}",
                  after.is_settled() ? "not every node is back" : "the cluster is not whole again",
                  some_of(names_of(step)), troubles_text(after), how_to_go_on(waiting));
    }
    std::ranges::copy(names_of(step), std::back_inserter(restarted));
  }
  if (restarted.empty()) throw Error("none of those nodes answers");
  return restarted;
}

void require_whole_record(const Survey& survey, Risk risk) {
  for (std::size_t index = 0; index < survey.regions.size(); ++index) {
    if (!survey.regions[index].leader)
      throw Error("r{} is not served, so its flags can't be read. See `harborline status`", index);
  }
  for (const NodeView& view : survey.nodes) {
    for (const host::Rollback& loss : view.status ? view.status->rollbacks : std::vector<host::Rollback>{}) {
      if (risk == Risk::kRefuse && (loss.lacks_commits || !loss.behind.empty()))
        throw Error("{} has an alarm that no operator has dealt with. See `harborline status`",
                    region_name(loss.region));
    }
  }
}

void await_charters(const cluster::Directory& directory) {
  const auto lacking_in = [](const Survey& survey) {
    std::vector<std::string> regions;
    for (const NodeView& view : survey.nodes) {
      for (const auto& replica :
           view.status ? view.status->replicas : std::vector<replica::ReplicaStatus>{}) {
        if (replica.lacks_charter) regions.push_back(region_name(replica.route.region));
      }
    }
    return regions;
  };
  link::OperatorClient client(directory);
  const std::vector<std::string> lacking = lacking_in(survey_until(
      client, kChartersWithin, [&](const Survey& survey) { return lacking_in(survey).empty(); }));
  if (lacking.empty()) return;
  throw Error(
      "the format is in force, but {} can't yet restart with two members away. Run this again once most "
      "nodes answer",
      some_of(lacking));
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

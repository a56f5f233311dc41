#include "admin/survey.h"

#include <fmt/format.h>

#include <thread>

#include "base/contains.h"
#include "replica/membership.h"

namespace harborline::admin {
namespace {

// A paused node delays a survey this long. Less would take a busy node for a silent one.
constexpr Duration kPatience = 1s;
constexpr Duration kPatiencePerNode = 4ms;
constexpr Duration kSurveyInterval = 50ms;

struct Testimony {
  NodeId node;
  const replica::ReplicaStatus* status;
  bool serving;
};

// By its own account. An operator may reach a node that its peers don't.
bool is_in_touch(const replica::ReplicaStatus& status) {
  return status.role == replica::Role::kLeader ||
         (status.role == replica::Role::kFollower && status.waiting_on.empty());
}

RegionView view_of(const cluster::Cluster& cluster, RegionId region, const std::vector<Testimony>& heard) {
  RegionView view;
  std::vector<NodeId> out_of_touch;
  if (!heard.empty()) {
    const Testimony best = std::ranges::max(heard, {}, [](const Testimony& each) {
      return std::tuple{each.serving, each.status->route.epoch, each.status->sequence};
    });
    view.epoch = best.status->route.epoch;
    view.replicas = best.status->route.members;
    if (best.serving) view.leader = best.node;
    if (best.status->role == replica::Role::kLeader) out_of_touch = best.status->waiting_on;
  }
  if (view.replicas.empty()) view.replicas = cluster.members_of(region);
  std::stable_partition(view.replicas.begin(), view.replicas.end(),
                        [&](NodeId node) { return node == view.leader; });
  for (const auto& [node, status, serving] : heard) {
    const cluster::Node* listed = cluster.find(node);
    const bool is_member = contains(view.replicas, node) && listed != nullptr && !listed->is_revoked();
    if (is_member && is_in_touch(*status) && !contains(out_of_touch, node)) view.working.push_back(node);
    std::string trouble = status->trouble;
    if (trouble.empty() && is_in_touch(*status) && contains(out_of_touch, node))
      trouble = "its leader waits for it: if that lasts, check its network and its disk";
    if (!trouble.empty()) view.troubles.push_back(cluster.name_of(node) + ": " + trouble);
  }
  std::ranges::copy_if(out_of_touch, std::back_inserter(view.joining),
                       [&](NodeId node) { return !contains(view.replicas, node); });
  if (!view.leader && view.troubles.empty()) {
    view.troubles.emplace_back(heard.empty() ? "none of its replicas answers: start them"
                                             : "its replicas are choosing a leader");
  }
  return view;
}

}  // namespace

bool RegionView::has_quorum_without(NodeId node) const {
  std::vector<replica::Vote> votes;
  for (const NodeId member : working) {
    if (member != node) votes.push_back({member, replica::Recovery::kRecovered});
  }
  replica::Roster voters{.nodes = replicas};
  voters.nodes.insert(voters.nodes.end(), joining.begin(), joining.end());
  return voters.is_quorum(votes);
}

std::string_view NodeView::state() const {
  if (!status) return "silent";
  const auto any_is = [&](replica::Role role) {
    return contains(status->replicas, role, &replica::ReplicaStatus::role);
  };
  if (!status->disk_failure.empty() || any_is(replica::Role::kOut)) return "out";
  if (node.standing == cluster::Standing::kDrained) return status->replicas.empty() ? "drained" : "draining";
  return any_is(replica::Role::kRecovering) ? "recovering" : "up";
}

std::size_t Survey::regions_served() const {
  return std::ranges::count_if(regions, [](const RegionView& region) { return region.leader.has_value(); });
}

bool Survey::is_settled() const {
  for (std::size_t region = 0; region < regions.size(); ++region) {
    const RegionView& view = regions[region];
    const auto wanted = cluster->members_of(static_cast<RegionId>(region));
    if (!view.is_whole() || !view.joining.empty() || !std::ranges::is_permutation(wanted, view.replicas))
      return false;
  }
  return std::ranges::none_of(nodes, [](const NodeView& view) { return view.state() == "draining"; });
}

Survey survey_of(std::shared_ptr<const cluster::Cluster> cluster,
                 std::map<NodeId, host::StatusReply> statuses) {
  std::map<RegionId, std::vector<Testimony>> heard;
  for (const auto& [node, status] : statuses) {
    for (const replica::ReplicaStatus& replica : status.replicas)
      heard[replica.route.region].push_back({node, &replica, contains(status.serving, replica.route.region)});
  }
  Survey survey{std::move(cluster)};
  for (std::size_t index = 0; index < survey.cluster->city->region_count(); ++index) {
    const auto region = static_cast<RegionId>(index);
    survey.regions.push_back(view_of(*survey.cluster, region, heard[region]));
  }
  for (const cluster::Node& node : survey.cluster->nodes) {
    if (node.is_revoked()) continue;
    NodeView& view = survey.nodes.emplace_back(NodeView{node});
    if (const auto found = statuses.find(node.id); found != statuses.end())
      view.status = std::move(found->second);
  }
  return survey;
}

Survey take_survey(link::OperatorClient& client) {
  const WallTime asked = read_clocks().wall;
  auto statuses = client.statuses(kPatience + kPatiencePerNode * client.cluster()->nodes.size());
  Survey survey = survey_of(client.cluster(), std::move(statuses));
  survey.taken = asked;
  survey.shut_out = client.is_shut_out();
  for (NodeView& view : survey.nodes) {
    if (view.status) continue;
    view.silence = client.last_failure(view.node.id);
    if (view.silence.empty()) view.silence = "it is paused, overloaded or cut off";
  }
  return survey;
}

Survey survey_until(link::OperatorClient& client, Duration timeout,
                    const std::function<bool(const Survey&)>& is_done) {
  const Instant deadline = read_clocks().mono + timeout;
  while (true) {
    Survey survey = take_survey(client);
    if (is_done(survey) || read_clocks().mono >= deadline) return survey;
    std::this_thread::sleep_for(kSurveyInterval);
  }
}

}  // namespace harborline::admin

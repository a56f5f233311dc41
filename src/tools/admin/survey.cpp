#include "admin/survey.h"

#include <fmt/format.h>

#include <thread>

#include "base/contains.h"
#include "host/vitals.h"
#include "replica/membership.h"

namespace harborline::admin {
namespace {

// A paused node delays a survey this long. Less would take a busy node for a silent one.
constexpr Duration kPatience = 1s;
constexpr Duration kPatiencePerNode = 4ms;
constexpr Duration kSurveyInterval = 50ms;
// The first wait for the greetings that a question sets off. Each later one is twice as long.
constexpr Duration kGreetingTakes = 5ms;

using Statuses = std::map<NodeId, host::StatusReply>;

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

// A replica can't always tell a member whose disk has failed from one that is gone.
bool waits_only_for_disks(const replica::ReplicaStatus& status, const std::vector<Testimony>& heard) {
  return !status.waiting_on.empty() && std::ranges::all_of(status.waiting_on, [&](NodeId node) {
    const auto member = std::ranges::find(heard, node, &Testimony::node);
    return member != heard.end() && member->status->disk_failed && !member->status->blank;
  });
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
    view.serves_nobody = best.serving && best.status->serves_nobody;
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
    if (!view.leader && waits_only_for_disks(*status, heard))
      trouble = "waits for the members whose disks are full or have failed";
    if (trouble.empty() && is_in_touch(*status) && contains(out_of_touch, node))
      trouble = "its leader waits for it: if that lasts, check its network and its disk";
    if (!trouble.empty()) view.troubles.push_back(cluster.name_of(node) + ": " + trouble);
  }
  std::ranges::copy_if(out_of_touch, std::back_inserter(view.joining),
                       [&](NodeId node) { return !contains(view.replicas, node); });
  if (view.serves_nobody) {
    view.troubles.emplace_back(
        "vehicles report, but none takes a fresh scene. If its disks were restored, its frames have gone "
        "back: run `harborline backup` and `restore`, or delete the vehicles' .frames files and restart "
        "their programs. Otherwise check its leader's load, its clock and the network to the vehicles");
  }
  if (!view.leader && view.troubles.empty()) {
    view.troubles.emplace_back(heard.empty() ? "none of its replicas answers: start them"
                                             : "its replicas are choosing a leader");
  }
  return view;
}

bool has_heard(const host::StatusReply& listener, NodeId speaker, Duration lately) {
  return listener.heard_ago.contains(speaker) && listener.heard_ago.at(speaker) <= lately;
}

void find_cuts(const cluster::Cluster& cluster, const Statuses& statuses, Duration lately, RegionView& view) {
  const auto hears = [&](NodeId listener, NodeId speaker) {
    return has_heard(statuses.at(listener), speaker, lately);
  };
  for (const NodeId one : view.working) {
    for (const NodeId other : view.working) {
      if (one >= other || (hears(one, other) && hears(other, one))) continue;
      view.cuts.emplace_back(one, other);
      view.troubles.push_back(fmt::format("{}: has no link with {}: check the network between them",
                                          cluster.name_of(one), cluster.name_of(other)));
    }
  }
}

bool can_be_led(const std::vector<Testimony>& heard, const Statuses& statuses, Duration lately,
                const RegionView& view) {
  const auto has_recovered = [](const Testimony& member) {
    return member.status->role != replica::Role::kRecovering && member.status->role != replica::Role::kOut;
  };
  return std::ranges::any_of(heard, [&](const Testimony& listener) {
    std::vector<replica::Vote> votes;
    for (const Testimony& member : heard) {
      if (has_recovered(member) &&
          (&member == &listener || has_heard(statuses.at(listener.node), member.node, lately)))
        votes.push_back({member.node});
    }
    return replica::Roster{.nodes = view.replicas}.has_recovered_majority(votes);
  });
}

// A leader seats no node that is silent, and takes the next that is preferred instead. Which other node it
// takes can't be foreseen, but one that it has taken stays until a better one answers.
void find_destined(std::vector<NodeId> nodes, const Layout& layout, const Statuses& statuses,
                   RegionView& view) {
  for (const NodeId member : view.replicas) {
    if (!contains(nodes, member) && contains(layout.active, member)) nodes.push_back(member);
  }
  std::erase_if(nodes, [&](NodeId node) {
    const bool may_join = statuses.contains(node) && statuses.at(node).disk_failure.empty();
    return !may_join && !contains(view.replicas, node);
  });
  if (nodes.empty()) return;
  spread(nodes.front(), std::span(nodes).subspan(1), layout);
  nodes.resize(std::min(nodes.size(), replica::kMembers));
  view.destined = nodes;
  std::ranges::copy_if(nodes, std::back_inserter(view.destined_working), [&](NodeId node) {
    return !contains(view.replicas, node) || contains(view.working, node);
  });
}

bool may_soon_differ(const Survey& survey) {
  return std::ranges::any_of(
      survey.regions, [](const RegionView& view) { return !view.cuts.empty() || view.is_between_leaders; });
}

}  // namespace

bool RegionView::has_quorum_without(NodeId node) const {
  const auto can_spare = [&](const replica::Roster& roster, const std::vector<NodeId>& able) {
    const auto could_lead = [&](NodeId heir) {
      std::vector<replica::Vote> votes;
      for (const NodeId voter : able) {
        if (voter != node && !contains(cuts, std::pair{std::min(heir, voter), std::max(heir, voter)}))
          votes.push_back({voter, replica::Recovery::kRecovered});
      }
      return heir != node && roster.is_quorum(votes);
    };
    return !roster.has(node) || std::ranges::any_of(able, could_lead);
  };
  replica::Roster voters{.nodes = replicas};
  voters.nodes.insert(voters.nodes.end(), joining.begin(), joining.end());
  return can_spare(voters, working) && can_spare({.nodes = destined}, destined_working);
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

std::size_t Survey::regions_served() const { return std::ranges::count_if(regions, &RegionView::is_served); }

bool Survey::all_led() const {
  return std::ranges::all_of(regions, [](const RegionView& region) { return region.leader.has_value(); });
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
                 std::map<NodeId, host::StatusReply> statuses, Duration asking_for) {
  std::map<RegionId, std::vector<Testimony>> heard;
  for (const auto& [node, status] : statuses) {
    for (const replica::ReplicaStatus& replica : status.replicas)
      heard[replica.route.region].push_back({node, &replica, contains(status.serving, replica.route.region)});
  }
  Survey survey{std::move(cluster)};
  const Layout layout = survey.cluster->layout();
  for (std::size_t index = 0; index < survey.cluster->city->region_count(); ++index) {
    const auto region = static_cast<RegionId>(index);
    RegionView& view = survey.regions.emplace_back(view_of(*survey.cluster, region, heard[region]));
    const Duration lately = asking_for + host::kHeardJustNow;
    find_cuts(*survey.cluster, statuses, lately, view);
    view.is_between_leaders = !view.leader && can_be_led(heard[region], statuses, lately, view);
    find_destined(survey.cluster->preferred_nodes(region), layout, statuses, view);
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
  const Now began = read_clocks();
  const Duration patience = kPatience + kPatiencePerNode * client.cluster()->nodes.size();
  Statuses statuses = client.statuses(patience);
  Survey survey = survey_of(client.cluster(), statuses, read_clocks().mono - began.mono);
  survey.taken = began.wall;
  // A question makes followers greet the members that they have not just heard, so a quiet link is told from
  // a cut one by asking again. So is a handover from an outage.
  for (Duration wait = kGreetingTakes; may_soon_differ(survey) && wait < kPatience; wait *= 2) {
    std::this_thread::sleep_for(wait);
    const WallTime asked = read_clocks().wall;
    std::vector<NodeId> answered;
    answered.reserve(statuses.size());
    for (const auto& [node, status] : statuses) answered.push_back(node);
    statuses = client.statuses(answered, patience);
    survey = survey_of(client.cluster(), statuses, read_clocks().mono - began.mono);
    survey.taken = asked;
  }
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

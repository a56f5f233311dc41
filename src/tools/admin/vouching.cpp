#include "admin/vouching.h"

#include <absl/strings/numbers.h>

#include "admin/level_rows.h"
#include "admin/publication.h"
#include "base/contains.h"
#include "base/error.h"
#include "cluster/fences.h"
#include "host/vitals.h"
#include "replica/panel.h"

namespace harborline::admin {
namespace {

// A region that is served again within this was only changing its leader, and must not lose a commit for it.
constexpr Duration kFailoverTimeout = 2s;
constexpr Duration kReplyTimeout = 3s;
constexpr Duration kRestartTimeout = 10s;
// Of its start, a node has shown its copies to their regions' leaders.
constexpr Duration kSpeaksUpWithin = 1s;

struct Copy {
  const NodeView* view;
  const replica::ReplicaStatus* status;
};

std::vector<Copy> copies_of(const Survey& survey, RegionId region) {
  std::vector<Copy> copies;
  for (const NodeView& view : survey.nodes) {
    if (!view.status) continue;
    for (const replica::ReplicaStatus& replica : view.status->replicas) {
      if (replica.route.region == region) copies.push_back({&view, &replica});
    }
  }
  return copies;
}

// A node that is starting may yet complete a quorum, or bring rows. So each region must have
// been stuck for a while, or else be served with every copy that is within reach.
Survey survey_at_rest(link::OperatorClient& client) {
  const Instant began = read_clocks().mono;
  std::map<RegionId, Instant> led_at;
  return survey_until(client, kRestartTimeout, [&](const Survey& survey) {
    const Instant now = read_clocks().mono;
    bool at_rest = true;
    for (std::size_t index = 0; index < survey.regions.size(); ++index) {
      Instant& last_led = led_at.try_emplace(static_cast<RegionId>(index), began).first->second;
      if (survey.regions[index].leader) last_led = now;
      at_rest &= last_led == now || now - last_led >= kFailoverTimeout;
    }
    const auto is_catching_up = [&](const replica::ReplicaStatus& replica) {
      return survey.regions[raw(replica.route.region)].leader &&
             (replica.role == replica::Role::kRecovering || replica.role == replica::Role::kCandidate);
    };
    return at_rest && std::ranges::all_of(survey.nodes, [&](const NodeView& view) {
             if (!view.status) return now - began >= kFailoverTimeout;
             return view.status->uptime >= kSpeaksUpWithin &&
                    std::ranges::none_of(view.status->replicas, is_catching_up);
           });
  });
}

// Why a region that was vouched for is still not served, if its replicas show that.
std::string obstacle_in(const Survey& survey, RegionId region) {
  const std::vector<Copy> copies = copies_of(survey, region);
  const auto newest = std::ranges::max_element(copies, {}, [](const Copy& copy) {
    return std::tuple(copy.status->copy_epoch, copy.status->sequence, !copy.status->disk_failed);
  });
  if (newest == copies.end() || !newest->status->disk_failed) return "";
  return fmt::format(
      "the newest copy has not come from the failed disk of {}: mend it, or stop that node and vouch again, "
      "which loses what it alone has",
      newest->view->node.name);
}

// Empty if it was taken. Only the replica with the newest copy is asked, since any other may be cut off from
// those that know better.
std::string offer(link::OperatorClient& client, const Survey& survey, const host::Vouch& order) {
  const std::vector<Copy> copies = copies_of(survey, order.region);
  if (copies.empty()) return "none of its replicas answers: start one";
  if (survey.regions[raw(order.region)].leader)
    return "the region is being served, so there is nothing to vouch for";
  for (const auto& [view, status] : copies) {
    if (status->disk_failed && status->blank) {
      return fmt::format("{} can't read its disk, which may have the newest copy: mend it, or stop the node",
                         view->node.name);
    }
  }
  const Copy best = std::ranges::max(copies, {}, [](const Copy& copy) {
    const replica::ReplicaStatus& status = *copy.status;
    return std::tuple(!status.blank, status.copy_epoch, status.sequence, !status.disk_failed,
                      -std::ssize(status.waiting_on));
  });
  if (const auto cut = sign_of_a_cut(survey, *best.view, best.status->route)) return *cut;
  const std::vector<link::Reply> replies = client.ask(best.view->node.id, order, kReplyTimeout);
  if (replies.empty())
    return fmt::format("{}, which has the newest copy, did not answer", best.view->node.name);
  const auto* failed = std::get_if<host::Failed>(&replies.front());
  return failed != nullptr ? failed->cause : "";
}

// The served regions that an earlier command has vouched for, and has not fenced.
std::set<RegionId> left_unfenced(const Survey& survey) {
  std::map<std::string, Epoch> fences = cluster::fences_in(*survey.cluster);
  std::set<RegionId> regions;
  for (const NodeView& view : survey.nodes) {
    if (!view.status) continue;
    for (const replica::ReplicaStatus& replica : view.status->replicas) {
      const RegionId region = replica.route.region;
      if (survey.regions[raw(region)].leader == view.node.id &&
          replica.vouched_in > fences[region_name(region)])
        regions.insert(region);
    }
  }
  return regions;
}

void require_panel(const Survey& survey, const std::vector<RegionId>& regions) {
  const replica::Panel panel = replica::choose_panel(survey.cluster->layout());
  std::vector<std::string> missing;
  for (const NodeView& view : survey.nodes) {
    if (contains(panel, view.node.id) && (!view.status || view.state() == "out"))
      missing.push_back(view.node.name);
  }
  const auto is_led = [&](RegionId region) { return survey.regions[raw(region)].leader.has_value(); };
  if (!replica::can_outlast_members(panel) || panel.size() - missing.size() >= replica::most_of(panel) ||
      std::ranges::all_of(regions, is_led))
    return;
  throw Error(
      "only {} of the panel's {} nodes can store the vouch, and it takes {} to stop the lost nodes from "
      "serving "
      "old trust if they return. Start more of {}, or replace them, or give --force",
      panel.size() - missing.size(), panel.size(), replica::most_of(panel), fmt::join(missing, ", "));
}

}  // namespace

std::optional<std::string> sign_of_a_cut(const Survey& survey, const NodeView& vouched, const Route& route) {
  const auto has_heard = [](const NodeView& view, NodeId node, Duration within) {
    return view.status && view.status->heard_ago.contains(node) && view.status->heard_ago.at(node) < within;
  };
  for (const NodeView& member : survey.nodes) {
    const NodeId id = member.node.id;
    if (member.status || !contains(route.members, id) || has_heard(vouched, id, kFailoverTimeout)) continue;
    for (const NodeView& witness : survey.nodes) {
      if (!has_heard(witness, id, host::kHeardJustNow)) continue;
      return fmt::format(
          "{} is running, since {} hears it, and may be serving the region: mend its link to {}, or stop it",
          member.node.name, witness.node.name, vouched.node.name);
    }
  }
  return std::nullopt;
}

std::vector<Vouched> vouch(link::OperatorClient& client, std::vector<RegionId> regions, const SignVouch& sign,
                           Risk risk) {
  const Survey survey = survey_at_rest(client);
  const std::set<RegionId> unfenced = left_unfenced(survey);
  if (regions.empty()) {
    for (std::size_t index = 0; index < survey.regions.size(); ++index) {
      const auto region = static_cast<RegionId>(index);
      if (!survey.regions[index].leader || unfenced.contains(region)) regions.push_back(region);
    }
  }
  std::vector<host::Vouch> orders;
  std::ranges::transform(regions, std::back_inserter(orders), sign);
  if (!regions.empty() && survey.cluster->format < kFormatOfRows) {
    throw Error(
        "format {} is in force, which has no probation. Go back to the package of 0.7.0 on the nodes and "
        "here, "
        "and vouch with that",
        to_string(survey.cluster->format));
  }
  if (!orders.empty() && risk == Risk::kRefuse && !survey.shut_out) require_panel(survey, regions);
  if (!survey.shut_out) level_rows(client, survey);
  std::vector<Vouched> outcomes;
  outcomes.reserve(orders.size());
  for (host::Vouch& order : orders) {
    order.is_forced = risk == Risk::kAccept;
    outcomes.push_back({.region = order.region});
    if (!unfenced.contains(order.region)) outcomes.back().refusal = offer(client, survey, order);
  }
  const Survey last = survey_until(client, kRestartTimeout, [&](const Survey& latest) {
    return std::ranges::all_of(outcomes, [&](const Vouched& each) {
      return latest.regions[raw(each.region)].leader || !each.refusal.empty();
    });
  });
  for (auto& [region, served, refusal, restarted_in] : outcomes) {
    served = last.regions[raw(region)].leader.has_value();
    if (!served && refusal.empty()) refusal = obstacle_in(last, region);
    if (served && refusal.empty()) restarted_in = last.regions[raw(region)].epoch;
  }
  return outcomes;
}

void fence(const cluster::Directory& directory, std::span<const Vouched> outcomes) try {
  std::optional<Publication> next;
  for (const Vouched& outcome : outcomes) {
    if (!outcome.restarted_in) continue;
    if (!next) next.emplace(directory);
    next->note(cluster::kRegionFenced, region_name(outcome.region),
               std::to_string(raw(*outcome.restarted_in)));
  }
  // The operator has just given up the nodes that are silent.
  if (next) next->publish(Risk::kAccept);
} catch (const Error& error) {
  fmt::print(stderr,
             "The nodes that were given up are not fenced, so replace or wipe them before they start: {}\n",
             error.what());
}

RegionId region_named(const City& city, std::string_view name) {
  std::size_t index = 0;
  if (!absl::SimpleAtoi(std::string(name.substr(name.starts_with('r') ? 1 : 0)), &index) ||
      index >= city.region_count())
    throw Error("no region is named \"{}\": they run from r0 to r{}", name, city.region_count() - 1);
  return static_cast<RegionId>(index);
}

}  // namespace harborline::admin

#include "admin/erasure.h"

#include <thread>

#include "admin/enrolment.h"
#include "admin/side_by_side.h"
#include "cluster/revocations.h"

namespace harborline::admin {
namespace {

constexpr Duration kReplyTimeout = 5s;
constexpr Duration kRetryGap = 200ms;
// For a node to write over its log, between commits.
constexpr Duration kScrubTimeout = 60s;
// Regions, or nodes. More ends sooner, and slows more members of one region together.
constexpr std::size_t kAtOnce = 8;

// By a region's epoch, and then the count of its commits.
using Progress = std::pair<Epoch, std::uint64_t>;

std::optional<std::string> failure_in(const std::vector<link::Reply>& replies) {
  if (replies.empty()) return "it does not answer";
  const auto* failed = std::get_if<host::Failed>(&replies.front());
  return failed != nullptr ? std::optional(failed->cause) : std::nullopt;
}

void for_each_copy(const Survey& survey, const auto& visit) {
  for (const NodeView& view : survey.nodes) {
    if (!view.status) continue;
    for (const replica::ReplicaStatus& copy : view.status->replicas) {
      if (!copy.blank && !copy.disk_failed)
        visit(copy.route.region, Progress{copy.copy_epoch, copy.sequence});
    }
  }
}

// Throws Error unless every copy in the survey that it returns is rid of them. A new leader may have a state
// from before that, so it must all happen in one epoch.
Survey erase_from_states(link::OperatorClient& client, std::span<const VehicleId> vehicles) {
  const Survey before = take_survey(client);
  std::map<VehicleId, Bytes> dossiers;
  for (const VehicleId vehicle : vehicles) {
    const auto reply = client.ask_any(host::Erase{vehicle}, kReplyTimeout);
    if (const auto failure = failure_in(reply ? std::vector{*reply} : std::vector<link::Reply>{}))
      throw Error("the dossier's holder: {}", *failure);
    const auto* stripped = std::get_if<host::DossierReply>(&*reply);
    dossiers[vehicle] = stripped != nullptr ? stripped->dossier : Bytes{};
  }
  std::vector<std::optional<std::string>> failures(before.regions.size());
  side_by_side(failures.size(), kAtOnce, [&](std::size_t index) {
    const std::optional<NodeId> leader = before.regions[index].leader;
    for (const VehicleId vehicle : vehicles) {
      const host::Erase order{vehicle, static_cast<RegionId>(index), dossiers.at(vehicle)};
      if (auto failure = leader ? failure_in(client.ask(*leader, order, kReplyTimeout)) : "it is not served")
        failures[index] = std::move(failure);
    }
  });
  for (std::size_t index = 0; index < failures.size(); ++index) {
    if (const auto& failure = failures[index]) throw Error("r{}: {}", index, *failure);
  }

  std::map<RegionId, Progress> goals;
  for_each_copy(take_survey(client), [&](RegionId region, Progress reached) {
    if (reached.first > before.regions.at(raw(region)).epoch) throw Error("leaders keep changing");
    goals[region] = std::max(goals[region], reached);
  });
  bool all_there = false;
  Survey last = survey_until(client, kReplyTimeout, [&](const Survey& survey) {
    all_there = true;
    for_each_copy(survey, [&](RegionId region, Progress reached) {
      all_there &= reached.first == goals[region].first && reached >= goals[region];
    });
    return all_there;
  });
  if (!all_there) throw Error("some replicas do not catch up: see `harborline status`");
  return last;
}

std::optional<std::string> failure_to_scrub(link::OperatorClient& client, const NodeView& view) {
  if (!view.status) return "it is silent";
  const NodeId node = view.node.id;
  if (auto failure = failure_in(client.ask(node, host::ScrubFiles{}, kScrubTimeout))) return failure;
  // It may then have lost the erasure, if it had not yet synced that.
  if (!std::ranges::is_permutation(client.statuses({node}, kReplyTimeout)[node].starts, view.status->starts))
    return "it has restarted meanwhile";
  const link::Announcement file = client.announcements()[node];
  if (!file.stored || file.edition != client.file().edition) return "it has not stored the cluster file";
  return std::nullopt;
}

// A restore may have lost a rekeying, which would outrank an erasure from before it.
bool is_erased_since_restore(VehicleId vehicle, const cluster::Cluster& cluster) {
  const auto last =
      std::find_if(cluster.history.rbegin(), cluster.history.rend(), [&](const cluster::Act& act) {
        return act.kind == cluster::kClusterRestored ||
               (act.kind == cluster::kVehicleErased && act.nameless == vehicle);
      });
  return cluster::erased_in(cluster).contains(vehicle) && last->kind == cluster::kVehicleErased;
}

}  // namespace

std::vector<VehicleId> erase_name(Publication& next, const std::string& name, Risk risk) {
  cluster::Cluster& draft = next.draft();
  std::vector<VehicleId> vehicles = vehicles_meant_by(next, name);
  const auto is_unknown = [&](VehicleId vehicle) { return !is_on_record(next, vehicle); };
  if (!std::ranges::all_of(vehicles, is_unknown)) {
    std::erase_if(vehicles, is_unknown);
  } else if (risk == Risk::kRefuse) {
    throw Error("no vehicle named \"{}\" is enrolled. If its record is lost, give --force", name);
  }
  for (const VehicleId vehicle : vehicles) {
    draft.sole_keys[vehicle] = std::nullopt;
    if (!is_erased_since_restore(vehicle, draft)) next.note(cluster::kVehicleErased, "").nameless = vehicle;
  }
  cluster::forget_erased(draft);
  next.registry().adopt(draft);
  return vehicles;
}

std::vector<std::string> erase_places(const cluster::Directory& directory,
                                      std::span<const VehicleId> vehicles, Duration timeout) {
  link::OperatorClient client(directory);
  Survey survey;
  for (const Instant deadline = read_clocks().mono + timeout;; std::this_thread::sleep_for(kRetryGap)) {
    try {
      survey = erase_from_states(client, vehicles);
      break;
    } catch (const Error& error) {
      if (read_clocks().mono >= deadline) return {error.what()};
    }
  }
  std::vector<std::string> left(survey.nodes.size());
  side_by_side(left.size(), kAtOnce, [&](std::size_t index) {
    const NodeView& view = survey.nodes[index];
    if (const auto failure = failure_to_scrub(client, view))
      left[index] = fmt::format("{}: {}", view.node.name, *failure);
  });
  std::erase(left, "");
  if (client.cluster()->has_erased_name)
    left.emplace_back("a rival cluster file has brought a name back meanwhile");
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(directory.root() / "joining", missing)) {
    if (entry.is_directory() && exists(cluster::NodeFolder(entry.path()).data_path()))
      left.push_back(
          fmt::format("{} has the data of a restore that failed: remove it", entry.path().string()));
  }
  if (const auto revoked = directory.root() / "revoked"; exists(revoked))
    left.push_back(fmt::format("{} has the data of revoked nodes: remove it", revoked.string()));
  return left;
}

}  // namespace harborline::admin

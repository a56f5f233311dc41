#include "admin/flag_rates.h"

#include <mutex>

#include "admin/columns.h"

namespace harborline::admin {
namespace {

// Three times the budget of a drive, and so many vehicles more. The alert rules have the same.
constexpr double kAlarmingShare = 0.045;
constexpr double kChance = 4;
constexpr Duration kDrive = 10min;
constexpr Duration kFlagsTimeout = 1s;

bool are_too_many(std::uint64_t flagged, double drives) {
  return static_cast<double>(flagged) > kAlarmingShare * drives + kChance;
}

bool is_over_by_counts(const region::Driving& driving) {
  return are_too_many(driving.flagged, seconds(driving.judged) / seconds(kDrive));
}

std::size_t most_in_one_drive(const std::multimap<WallTime, VehicleId>& flags) {
  std::map<VehicleId, std::size_t> in_window;
  std::size_t most = 0;
  auto oldest = flags.begin();
  for (const auto& [time, vehicle] : flags) {
    ++in_window[vehicle];
    for (; time - oldest->first > kDrive; ++oldest) {
      if (--in_window[oldest->second] == 0) in_window.erase(oldest->second);
    }
    most = std::max(most, in_window.size());
  }
  return most;
}

}  // namespace

// In the time of one drive, each vehicle makes one at most.
bool MakeView::is_far_over_budget() const {
  return is_over_by_counts(driving) || are_too_many(flagged_at_once, static_cast<double>(make.vehicles));
}

std::vector<MakeView> makes_of(const Survey& survey) {
  region::DrivingByMake driving;
  for (const NodeView& view : survey.nodes) {
    if (view.status) region::add_to(driving, view.status->recent_driving);
  }
  std::map<MakeId, std::multimap<WallTime, VehicleId>> flags;
  for (const FlagRecord& flag : survey.flags) {
    if (survey.taken - flag.time <= kRecentFlags) flags[flag.make].emplace(flag.time, flag.vehicle);
  }
  cluster::Cluster fleet{.sensor_model = survey.cluster->sensor_model,
                         .vehicles = survey.cluster->vehicles,
                         .trial_makes = survey.cluster->trial_makes};
  for (const auto& [vehicle, enrolment] : survey.unpublished) fleet.vehicles[vehicle] = enrolment;
  std::vector<MakeView> makes;
  for (const cluster::MakeInUse& make : cluster::makes_in_use(fleet))
    makes.push_back({make, driving[make.id], most_in_one_drive(flags[make.id])});
  return makes;
}

std::string alarms_of(std::span<const MakeView> makes) {
  std::string text;
  for (const MakeView& view : makes) {
    if (!view.is_far_over_budget()) continue;
    const std::string cause =
        is_over_by_counts(view.driving)
            ? fmt::format("{} of its vehicles were flagged in {:.1f} hours of driving", view.driving.flagged,
                          seconds(view.driving.judged) / seconds(1h))
            : fmt::format("{} of its {} vehicles were flagged within ten minutes", view.flagged_at_once,
                          view.make.vehicles);
    text += fmt::format(
        "ALARM from the make {}: {}\n"
        "  That is far over its budget, so its model does not fit, or it is under attack. Review its flags. "
        "`harborline trial --make` takes its weight away, and `harborline prove` fits it anew.\n",
        printable(view.make.make), cause);
  }
  return text;
}

std::vector<FlagRecord> recent_flags(link::OperatorClient& client, const Survey& survey) {
  struct Heard {
    std::mutex mutex;
    std::vector<FlagRecord> flags;
  };
  const auto heard = std::make_shared<Heard>();  // The subscription outlives this call.
  const auto hear = [heard](NodeId, Record&& record) {
    const std::scoped_lock lock(heard->mutex);
    if (auto* flag = std::get_if<FlagRecord>(&record)) heard->flags.push_back(std::move(*flag));
  };
  client.subscribe({.scenes = false, .stored_since = survey.taken - kRecentFlags, .no_stored_events = true},
                   hear, 0s);
  std::set<NodeId> leaders;
  for (const RegionView& region : survey.regions) {
    if (region.leader) leaders.insert(*region.leader);
  }
  client.statuses({leaders.begin(), leaders.end()}, kFlagsTimeout);  // Links are ordered.
  const std::scoped_lock lock(heard->mutex);
  return heard->flags;
}

}  // namespace harborline::admin

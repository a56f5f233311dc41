#include "console/weight_book.h"

namespace harborline::console {
namespace {

// A neighbouring region may show an older stamp for this long. After that, the dossier has gone back.
constexpr Duration kStampLife = 1s;
// Between the scenes that list a vehicle.
constexpr Duration kLongestGap = 500ms;

std::int64_t tenth_of(Instant instant) { return instant.time_since_epoch() / 100ms; }

}  // namespace

void WeightBook::hear(const SceneRecord& record, Instant now) {
  for (const Contributor& contributor : record.vehicles) {
    Entry& entry = entries_[contributor.vehicle];
    const auto passed = static_cast<std::size_t>(tenth_of(now) - tenth_of(std::exchange(entry.heard, now)));
    (entry.listed <<= passed).set(0);
    entry.with_trust <<= passed;
    entry.time = record.scene.time;
    entry.position = contributor.position;
    if (!contributor.stamp) {
      entry.withheld = contributor.withheld;
      continue;
    }
    entry.with_trust.set(0);
    entry.is_outdated = false;
    if (entry.stamp && contributor.stamp->version < entry.stamp->version && now - entry.stamped < kStampLife)
      continue;
    entry.stamp = contributor.stamp;
    entry.stamped = now;
  }
}

void WeightBook::hear(const FlagRecord& flag, Instant now) {
  entries_.try_emplace(flag.vehicle, Entry{.heard = now, .time = flag.time, .position = flag.position})
      .first->second.is_outdated = true;
}

void WeightBook::hear(const FlagEvent& event) {
  if (const auto entry = entries_.find(event.vehicle); entry != entries_.end())
    entry->second.is_outdated = true;
}

std::vector<VehicleId> WeightBook::to_look_up(Instant now) const {
  std::vector<VehicleId> vehicles;
  for (const auto& [vehicle, entry] : entries_) {
    if (entry.is_outdated && (entry.listed.none() || now - entry.heard > kLongestGap))
      vehicles.push_back(vehicle);
  }
  return vehicles;
}

void WeightBook::take_stamp(VehicleId vehicle, const Stamp& stamp) {
  const auto entry = entries_.find(vehicle);
  if (entry == entries_.end() || !std::exchange(entry->second.is_outdated, false)) return;
  entry->second.stamp = stamp;
}

std::vector<Standing> WeightBook::standings(Instant now) {
  absl::erase_if(entries_, [&](const auto& item) { return now - item.second.heard > kLately; });
  std::vector<Standing> standings;
  for (const auto& [vehicle, entry] : entries_) {
    // Every vehicle is overdue at the end of its drive.
    const bool has_left = entry.withheld == Cause::kOverdue && now - entry.heard > kLongestGap;
    if ((has_left || entry.listed.none()) && !entry.stamp) continue;
    // Low trust is the lasting cause, however seldom a scene shows it.
    const bool is_stamped = has_left || (entry.stamp && entry.stamp->down_weighted()) ||
                            2 * entry.with_trust.count() >= entry.listed.count();
    const Contributor usual{vehicle, is_stamped ? entry.stamp : std::nullopt, {}, entry.withheld};
    standings.push_back({vehicle, usual.stamp ? std::optional(usual.stamp->trust) : std::nullopt,
                         usual.cause(), entry.time, entry.position});
  }
  return standings;
}

}  // namespace harborline::console

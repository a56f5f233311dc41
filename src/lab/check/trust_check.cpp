#include "check/trust_check.h"

#include <fmt/format.h>

#include "check/digest.h"

namespace harborline::check {
namespace {

// For each vehicle: over six seconds, at one version a round.
constexpr std::size_t kMaxVersions = 64;
// Every segment must have heard of a flag by then.
constexpr Duration kFlagSpreadsIn = 300ms;
// No report stays in a frame this long, so a version that was replaced that long ago has come back.
constexpr Duration kVersionRetiresIn = 2s;

void note(VehicleSummary& vehicle, const std::optional<Stamp>& stamp, WallTime time) {
  VehicleSummary sighting{.seen = Period{time, time}, .scenes = 1, .scenes_with_null = stamp ? 0U : 1U};
  if (stamp) {
    (stamp->down_weighted() ? sighting.first_down_weighted : sighting.last_weighted) = time;
    if (stamp->flags > 0) {
      sighting.first_flagged = time;
      sighting.first_flagged_version = stamp->version;
    } else {
      sighting.last_unflagged_version = stamp->version;
    }
  }
  vehicle.merge(sighting);
}

}  // namespace

void TrustCheck::add(const SceneRecord& record) {
  for (const Contributor& contributor : record.vehicles) {
    History& history = vehicles_[contributor.vehicle];
    note(history.summary, contributor.stamp, record.scene.time);
    if (!contributor.stamp) continue;
    check_version(history, contributor.vehicle, *contributor.stamp, record.scene.time);
    check_frame_order(history, contributor.vehicle, *contributor.stamp, record.scene);
  }
}

void TrustCheck::check_version(History& history, VehicleId vehicle, const Stamp& stamp, WallTime time) {
  const auto breach = [&](Breach kind) {
    summary_.breaches.add(kind, {time, vehicle, fmt::format("version {}", stamp.version)});
  };
  auto& versions = history.versions;
  const auto later = std::ranges::upper_bound(versions, stamp.version, {},
                                              [](const Version& known) { return known.stamp.version; });
  if (summary_.options.clocks_right && later != versions.end() &&
      time > later->first_used + kVersionRetiresIn)
    breach(Breach::kVersionFell);
  const Stamp* earlier = later == versions.begin() ? nullptr : &(later - 1)->stamp;
  if (earlier != nullptr && earlier->version == stamp.version) {
    if (*earlier != stamp) breach(Breach::kOneVersionTwoStamps);
    return;
  }
  if (stamp.flags > 0 && !stamp.down_weighted()) breach(Breach::kFlaggedYetTrusted);
  // A fall to no flags at all is left to add_lost_flags, which also sees across shards.
  const auto fell = [](const Stamp& from, const Stamp& to) { return to.flags > 0 && to.flags < from.flags; };
  if (((earlier != nullptr && fell(*earlier, stamp)) ||
       (later != versions.end() && fell(stamp, later->stamp))) &&
      !summary_.options.was_cleared(vehicle))
    breach(Breach::kFlagsFell);
  summary_.stamps.add(digest_of(vehicle, stamp.version), static_cast<std::uint32_t>(digest_of(stamp)));
  versions.insert(later, {stamp, time});
  if (versions.size() > kMaxVersions) versions.erase(versions.begin());
}

void TrustCheck::check_frame_order(History& history, VehicleId vehicle, const Stamp& stamp,
                                   const Scene& scene) {
  const Use use{scene.frame, stamp.version};
  Use& highest = history.highest_frames.in(scene.segment, use);
  if (use.version != highest.version && (use.frame > highest.frame) != (use.version > highest.version)) {
    summary_.breaches.add(
        Breach::kVersionFell,
        {scene.time, vehicle,
         fmt::format("version {} in frame {} and {} in frame {} of segment {}", highest.version,
                     raw(highest.frame), use.version, raw(use.frame), raw(scene.segment))});
  }
  if (use.frame > highest.frame) highest = use;
}

void TrustCheck::add(const FlagRecord& flag) {
  vehicles_[flag.vehicle].summary.merge({.first_flagged = flag.time, .flag_kind = flag.kind});
}

void TrustCheck::cast(VehicleId vehicle, Role role) { vehicles_[vehicle].summary.merge({.role = role}); }

Role TrustCheck::role_of(VehicleId vehicle) const {
  const auto found = vehicles_.find(vehicle);
  return found == vehicles_.end() ? Role::kUnknown : found->second.summary.role;
}

void TrustCheck::finish() {
  for (const auto& [vehicle, history] : vehicles_) summary_.vehicles.emplace_back(vehicle, history.summary);
  std::ranges::sort(summary_.vehicles, {}, &std::pair<VehicleId, VehicleSummary>::first);
}

void add_lost_flags(const Summary& summary, Breaches& breaches) {
  for (const auto& [id, vehicle] : summary.vehicles) {
    if (!vehicle.first_flagged || summary.options.was_cleared(id)) continue;
    const WallTime flagged = *vehicle.first_flagged;
    if (vehicle.first_flagged_version && *vehicle.first_flagged_version < vehicle.last_unflagged_version) {
      breaches.add(Breach::kFlagsFell,
                   {flagged, id,
                    fmt::format("flagged in version {} but not in {}", *vehicle.first_flagged_version,
                                vehicle.last_unflagged_version)});
    }
    const Duration weighted_for = vehicle.last_weighted.value_or(flagged) - flagged;
    if (summary.options.clocks_right && weighted_for > kFlagSpreadsIn)
      breaches.add(Breach::kOldWeight,
                   {flagged, id, fmt::format("still weighted {:.3f} s later", seconds(weighted_for))});
  }
}

}  // namespace harborline::check

#include "check/trust_check.h"

#include <fmt/format.h>

#include "check/digest.h"

namespace harborline::check {
namespace {

// For each vehicle: over six seconds, at one version a round.
constexpr std::size_t kMaxVersions = 64;
// Every segment must have heard of a flag by then.
constexpr Duration kFlagSpreadsIn = 300ms;
// Promise 2: no scene uses a version that was replaced this long ago.
constexpr Duration kVersionRetiresIn = 1s;
// Ten minutes, by a vehicle's clock that may be a hundredth fast.
constexpr Duration kQuickestWorkOff = 594s;

void note(VehicleSummary& vehicle, const Contributor& contributor, WallTime time) {
  const std::optional<Stamp>& stamp = contributor.stamp;
  const Period seen = vehicle.seen.value_or(Period{time, time});
  vehicle.seen = Period{std::min(seen.from, time), std::max(seen.to, time)};
  ++vehicle.scenes;
  if (!stamp) {
    ++vehicle.withheld.by_cause.at(raw(contributor.withheld));
    return;
  }
  vehicle.held |= stamp->held;
  if (stamp->down_weighted()) {
    keep_least(vehicle.first_down_weighted, {time});
  } else {
    vehicle.last_weighted = std::max(vehicle.last_weighted, {time});
  }
  if (stamp->flags > 0) {
    keep_least(vehicle.first_flagged, {time});
    keep_least(vehicle.first_flagged_version, {stamp->version});
  } else {
    vehicle.last_unflagged_version = std::max(vehicle.last_unflagged_version, stamp->version);
  }
}

// Nothing excuses a fall or an old weight while no flag has been closed.
void add_unexcused(VehicleId id, const VehicleSummary& vehicle, bool clocks_right, Breaches& breaches) {
  const WallTime flagged = vehicle.first_flagged.value_or(WallTime{});
  if (vehicle.first_flagged_version && *vehicle.first_flagged_version < vehicle.last_unflagged_version) {
    breaches.add(Breach::kFlagsFell,
                 {flagged, id,
                  fmt::format("flagged in version {} but not in {}", *vehicle.first_flagged_version,
                              vehicle.last_unflagged_version)});
  } else if (vehicle.first_fall) {
    breaches.add(Breach::kFlagsFell, {*vehicle.first_fall, id, "its count of flags fell"});
  }
  const Duration weighted_for = vehicle.last_weighted.value_or(flagged) - flagged;
  if (clocks_right && weighted_for > kFlagSpreadsIn)
    breaches.add(Breach::kOldWeight,
                 {flagged, id, fmt::format("still weighted {:.3f} s later", seconds(weighted_for))});
}

}  // namespace

void TrustCheck::add(const SceneRecord& record) {
  for (const Contributor& contributor : record.vehicles) {
    History& history = vehicles_[contributor.vehicle];
    note(history.summary, contributor, record.scene.time);
    if (!contributor.stamp) continue;
    const auto open = std::ranges::count_if(history.open_flags, [&](const OpenFlag& flag) {
      return flag.raised + kFlagSpreadsIn < record.scene.time;
    });
    if (contributor.stamp->flags < open) keep_least(history.summary.first_short, {record.scene.time});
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
  if ((earlier != nullptr && stamp.flags < earlier->flags) ||
      (later != versions.end() && later->stamp.flags < stamp.flags))
    keep_least(history.summary.first_fall, {time});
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
  History& history = vehicles_[flag.vehicle];
  if (std::ranges::count(history.open_flags, flag.serial, &OpenFlag::serial) == 0)
    history.open_flags.push_back({flag.serial, flag.time, flag.held()});
  history.summary.merge(
      {.first_flagged = flag.time, .flag_kind = flag.kind, .held = flag.held(), .last_serial = flag.serial});
}

void TrustCheck::add(const FlagEvent& event) {
  History& history = vehicles_[event.vehicle];
  const auto is_covered = [&](const OpenFlag& flag) {
    return flag.serial >= event.first_serial && flag.serial <= event.serial;
  };
  for (OpenFlag& flag : history.open_flags) {
    if (!is_covered(flag)) continue;
    const bool early = summary_.options.clocks_right && event.time < flag.raised + kQuickestWorkOff;
    if ((flag.held || early) && event.kind == FlagEventKind::kWorkedOff) {
      summary_.breaches.add(Breach::kFlagsFell,
                            {event.time, event.vehicle,
                             fmt::format("flag {} was worked off {}", flag.serial,
                                         flag.held ? "though held" : "in under ten minutes")});
    }
    flag.held |= !event.closes();
  }
  if (event.closes()) {
    std::erase_if(history.open_flags, is_covered);
    keep_least(history.summary.first_closed, {event.time});
  } else {
    history.summary.held = true;
  }
}

void TrustCheck::cast(VehicleId vehicle, Role role, bool thinned) {
  vehicles_[vehicle].summary.merge({.role = role, .thinned = thinned});
}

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
    if (!vehicle.first_closed) {
      add_unexcused(id, vehicle, summary.options.clocks_right, breaches);
    } else if (!summary.options.clocks_right) {
      continue;
    } else if (vehicle.first_fall && *vehicle.first_fall < *vehicle.first_closed - kFlagSpreadsIn) {
      breaches.add(Breach::kFlagsFell,
                   {*vehicle.first_fall, id, "its count fell before any flag was closed"});
    } else if (vehicle.first_short) {
      breaches.add(Breach::kFlagsFell, {*vehicle.first_short, id, "it had fewer flags than were left open"});
    }
  }
}

}  // namespace harborline::check

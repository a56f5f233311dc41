#include "region/absentees.h"

#include "region/neighbours.h"
#include "region/rhythm.h"

namespace harborline::region {
namespace {

// The slowest sender had reported within this, when a fault is noticed.
constexpr Duration kReportedWithin = tracker::kLongestInterval + 400ms;
// It takes two reports to show how long a slow sender's vote stands.
constexpr Duration kAwaitFor = 2 * tracker::kLongestInterval + kDeadline;
constexpr Duration kOverdueAfter = tracker::kShortestInterval + tracker::kVoteGrace;
// More allows for faster vehicles, and puts more ground in doubt.
constexpr float kDrivesOnMps = 20;

// More bounds the doubt more closely in a large cut, and lengthens each batch.
constexpr std::size_t kMostApart = 16;

// By the node's time of day, which no vehicle can choose.
WallTime judged_at(const Held& held) { return held.dossier.judged + held.dossier.counted_beyond; }

}  // namespace

void Absentees::note_fault(const Holdings& holdings, Instant now) {
  if (now < std::exchange(awaited_until_, now + kAwaitFor)) return;
  judged_since_ = {};
  for (const auto& [vehicle, held] : holdings.all()) {
    if (held.dossier.bearings.position)
      judged_since_ = std::max(judged_since_, judged_at(held) - kReportedWithin);
  }
}

std::vector<trust::Whereabouts> Absentees::find(const Holdings& holdings, fusion::Engine& engine,
                                                Now now) const {
  std::vector<trust::Whereabouts> found;
  if (now.mono >= awaited_until_) return found;
  for (const auto& [vehicle, held] : holdings.all()) {
    const auto& position = held.dossier.bearings.position;
    if (now.mono - held.last_report <= kOverdueAfter || !position || judged_at(held) < judged_since_ ||
        held.dossier.stamp().down_weighted() || engine.has_vote(vehicle, now.mono))
      continue;
    const Duration silent = std::max(now.mono - held.last_report, now.wall - judged_at(held));
    found.push_back({*position, kDrivesOnMps * static_cast<float>(seconds(std::min(silent, kParkAfter))),
                     std::max(held.range_m.value_or(kExpectedRangeM), trust::kLookRangeM)});
  }
  if (found.size() <= kMostApart) return found;
  Bounds places;
  for (const trust::Whereabouts& one : found) places.add(one.centre);
  trust::Whereabouts all{.centre = places.centre(), .vehicles = static_cast<int>(found.size())};
  for (const trust::Whereabouts& one : found) {
    all.radius_m = std::max(all.radius_m, norm(one.centre - all.centre) + one.radius_m);
    all.range_m = std::max(all.range_m, one.range_m);
  }
  return {all};
}

}  // namespace harborline::region

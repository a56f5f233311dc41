#include "region/absentees.h"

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

std::optional<trust::Whereabouts> Absentees::find(const Holdings& holdings, fusion::Engine& engine,
                                                  Now now) const {
  if (now.mono >= awaited_until_) return std::nullopt;
  Bounds places;
  Duration longest{};
  for (const auto& [vehicle, held] : holdings.all()) {
    const auto& position = held.dossier.bearings.position;
    if (now.mono - held.last_report <= kOverdueAfter || !position || judged_at(held) < judged_since_ ||
        held.dossier.stamp().down_weighted() || engine.has_vote(vehicle, now.mono))
      continue;
    places.add(*position);
    longest = std::max({longest, now.mono - held.last_report, now.wall - judged_at(held)});
  }
  if (places.empty()) return std::nullopt;
  const auto driven_s = static_cast<float>(seconds(std::min(longest, kParkAfter)));
  return trust::Whereabouts{places.centre(), norm(places.extent()) / 2 + kDrivesOnMps * driven_s};
}

}  // namespace harborline::region

#include "fusion/reach.h"

namespace harborline::fusion {
namespace {

// Nobody answers for the very edge of a range or field of view, where an error of pose decides what is seen.
constexpr float kRangeMarginM = 1.5F;
constexpr float kFovMarginTurns = 5.0F / 360;
// A sighting shows a wider field of view only if all of its box lies this far outside the claimed one.
constexpr float kSeenPastTurns = 8.0F / 360;
// A vehicle that sees this far round, past what it claims, sees all round. Otherwise nothing that it saw
// would ever make it answer for what is straight behind.
constexpr float kBehindTurns = 125.0F / 360;
// A list this long may hold only the nearest objects, though its range doesn't say so. So may a shorter one,
// down to the second length, that is as long as any of its sender's.
constexpr std::size_t kMayBeCutShort = 24;
constexpr std::size_t kShortestCut = 8;
// A proven range fades by this with each report. More notices fog sooner, and lets a liar shed its range.
constexpr float kProofFadeM = 0.1F;
// Sensors are taken to stand only this far above the roof. More blames views over cars that a low one lacks.
constexpr float kMastM = 0.05F;

// The second greatest of some values, so that one stray sighting decides nothing.
struct RunnerUp {
  float first = 0;
  float second = 0;

  void add(float value) {
    second = std::max(second, std::min(first, value));
    first = std::max(first, value);
  }
};

float turns_off(Vec2 ahead, Vec2 offset) {
  return std::abs(turns_of(cross(ahead, offset), dot(ahead, offset)));
}

}  // namespace

bool Reach::faces(Vec2 offset, float radius_turns) const {
  return half_fov_turns >= 0.5F ||
         turns_off(ahead, offset) + radius_turns + kFovMarginTurns <= half_fov_turns;
}

Reach reach_of(const Report& report, const SensorProfile& profile, const View& view,
               const Associator& matches, const Tracks& tracks, Precedent& precedent) {
  Reach reach{.range_m = std::max(report.range_m, profile.min_range_m),
              .ahead = kDirections[view.claims.front().heading],
              .half_fov_turns = std::max(report.fov_deg, profile.min_fov_deg) / 720,
              .sensor_height_m = size_or_typical(report.size, ObjectClass::kCar).height + kMastM,
              .length_m = report.size.length};
  RunnerUp listed;
  RunnerUp confirmed;
  RunnerUp widest;
  for (std::size_t index = 1; index < view.claims.size(); ++index) {
    const Vec2 offset = view.claims[index].position - view.standpoint;
    listed.add(norm_squared(offset));
    const Slot slot = matches.slot_of(index);
    if (slot == kNoSlot || tracks[slot].tally.ballot.seen == 0) continue;
    confirmed.add(norm_squared(offset));
    if (reach.half_fov_turns >= 0.5F) continue;
    const float radius_turns = kTurnsPerRadian * tracks[slot].size.length / (2 * norm(offset) + 0.01F);
    widest.add(turns_off(reach.ahead, offset) - radius_turns);
  }
  reach.range_m = std::max(reach.range_m, std::sqrt(confirmed.second));
  precedent.longest_list = std::max(precedent.longest_list, report.objects.size());
  precedent.proven_m = std::max(precedent.proven_m - kProofFadeM, std::sqrt(confirmed.second));
  if (report.objects.size() >= std::clamp(precedent.longest_list, kShortestCut, kMayBeCutShort)) {
    reach.range_m = std::min(reach.range_m, std::max(std::sqrt(listed.second), profile.min_range_m));
  }
  reach.range_m -= kRangeMarginM;
  reach.proven_m = std::max(precedent.proven_m - kRangeMarginM, profile.min_range_m);
  if (widest.second > reach.half_fov_turns + kSeenPastTurns)
    reach.half_fov_turns = widest.second > kBehindTurns ? 0.5F : widest.second + kFovMarginTurns;
  return reach;
}

}  // namespace harborline::fusion

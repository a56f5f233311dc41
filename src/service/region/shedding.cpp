#include "region/shedding.h"

#include "region/rhythm.h"

namespace harborline::region {
namespace {

// A segment that was in sight this lately is not tested again.
constexpr Duration kTestEvery = 250ms;
// The last drop may come at the end of a vehicle's time, and matters until the slowest has listed all again.
constexpr Duration kMattersFor =
    kTestEvery + kLocatedFor + witnesses::incomplete_for(2 * tracker::kLongestInterval);
// Of the time that a vehicle has waited beyond a round. More answers more in a slight overload, and is slower
// to catch a liar there.
constexpr int kRespitePerWait = 5;

}  // namespace

void Shedding::locate(const Report& report, Instant now) {
  float range_m2 = square(std::min(report.range_m, kMaxOffsetM));
  for (const Detection& object : report.objects) range_m2 = std::max(range_m2, norm_squared(object.offset));
  const auto disc = witnesses::Whereabouts::after(kLocatedFor, city_.plane().to_plane(report.position),
                                                  std::abs(report.speed().value_or(0)), std::sqrt(range_m2));
  const float reach_m = disc.radius_m + disc.range_m;
  near_.clear();
  city_.regions_near(disc.centre, reach_m, near_);
  for (const RegionId region : near_) {
    if (region == self_) continue;
    for (const SegmentId segment : city_.segments_of(region)) {
      const auto last = last_in_sight_.find(segment);
      if ((last == last_in_sight_.end() || now - last->second > kTestEvery) &&
          city_.scene_area(segment).comes_within(reach_m, disc.centre))
        last_in_sight_[segment] = now;
    }
  }
}

void Shedding::heed_drops(Panel& panel, Instant now) {
  if (!has_dropped_ && !has_dropped_blindly_) return;
  witnesses::Witnesses& witnesses = panel.chief().witnesses();
  panel.each([now](fusion::Engine& engine) { engine.note_drop(now); });
  on_until_ = now + kRound;
  lacks_until_ = witnesses.note_missed_turn(now);
  if (has_dropped_blindly_ || now < knows_all_from_) witnesses.note_drop(now);
  has_dropped_ = has_dropped_blindly_ = false;
}

Duration Shedding::respite(Duration waited, Instant now) const {
  if (now >= on_until_) return {};
  // Its next turn is likely to take as long, and must come while its votes stand.
  const Duration most = tracker::kLongestInterval - kRound / 2 - kJudgeWithin - waited;
  return std::max(std::min(kRespitePerWait * (waited - kRound), most), {});
}

bool Shedding::withholds(const Report& report, Instant now) {
  if (now < on_until_) locate(report, now);
  return now < on_until_;
}

std::span<const SegmentId> Shedding::lacking(Instant now) {
  lacking_.clear();
  if (now >= lacks_until_) return lacking_;
  for (const auto& [segment, seen] : last_in_sight_) {
    if (now - seen <= kMattersFor) lacking_.push_back(segment);
  }
  return lacking_;
}

}  // namespace harborline::region

#include "calibrate/driving_time.h"

#include <utility>

namespace harborline::calibrate {
namespace {

// Further than a standing vehicle's fix wanders.
constexpr float kMovedOnM = 10;
// Longer than a red light lasts.
constexpr Duration kLongestStop = 2min;

}  // namespace

Duration DrivingTime::add(const RecordedReport& recorded, Vec2 place, Duration interval) {
  if (recorded.station == Station::kRoadside) return interval;
  since_mark_ += interval;
  if (mark_ && norm(place - *mark_) < kMovedOnM) return {};
  mark_ = place;
  const bool was_parked = recorded.arrives - std::exchange(marked_, recorded.arrives) > kLongestStop;
  const Duration taken = std::exchange(since_mark_, {});
  return was_parked ? Duration{} : taken;
}

}  // namespace harborline::calibrate

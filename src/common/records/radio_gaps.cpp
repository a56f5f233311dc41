#include "records/radio_gaps.h"

#include <algorithm>
#include <utility>

namespace harborline::records {
namespace {

// A sender that changes its rate is followed again after the sum of these, in steps.
constexpr int kSteady = 3;
constexpr int kSteadiest = 6;

}  // namespace

bool RadioGaps::is_after_gap(WallTime measured) {
  if (measured <= last_) return false;
  const Duration step = std::min<Duration>(measured - std::exchange(last_, measured), 1h);
  const bool is_gap = steady_for_ >= kSteady && 2 * step > 3 * interval_;
  if (4 * abs(step - interval_) <= interval_) {
    steady_for_ = std::min(steady_for_ + 1, kSteadiest);
  } else if (steady_for_ > 0) {
    --steady_for_;
  } else {
    interval_ = step;
  }
  return is_gap;
}

}  // namespace harborline::records

#include "host/testimony.h"

#include <algorithm>

#include "region/rhythm.h"

namespace harborline::host {
namespace {

// Two right clocks may differ by this much.
constexpr Duration kSlack = 30ms;
// From measuring to sending. Longer lets a stamp that is further ahead move a right clock, and shorter leaves
// more slow vehicles unable to correct a slow one.
constexpr Duration kUsualLag = 150ms;

bool is_within(Duration lag, Duration most) { return lag >= -kSlack && lag <= most; }

}  // namespace

Testimony testimony_of(WallTime sent, WallTime measured, WallTime arrived) {
  // Both dates are the vehicle's to choose, so they are bounded before they are subtracted.
  constexpr WallTime kLatest{Duration::max() / 2};
  measured = std::clamp(measured, {}, kLatest);
  sent = std::clamp(sent, {}, kLatest);
  const Duration lag = sent - measured;
  const Duration age = arrived - measured;
  if (is_within(lag, region::kOldestReport)) {
    // A fast stamp on a prompt report looks just like a slow node and a slow vehicle.
    const bool may_be_fast = lag > kUsualLag && lag > age + kSlack && is_within(age, kUsualLag);
    return {sent, may_be_fast ? Testimony::Weight::kWitness : Testimony::Weight::kVote,
            lag <= kUsualLag && std::chrono::abs(lag) < std::chrono::abs(age)};
  }
  if (!is_within(age, region::kOldestReport)) return {sent, Testimony::Weight::kWitness};
  return {std::min(arrived, measured + kUsualLag), Testimony::Weight::kHint};
}

}  // namespace harborline::host

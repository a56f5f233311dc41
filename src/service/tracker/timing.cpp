#include "tracker/timing.h"

namespace harborline::tracker {
namespace {

// In claims that fit exactly. Less lets the noise of what stands still decide.
constexpr float kClearlyBetter = 0.2F;
// A claim this far from a track counts for half. A slow sender's object may have braked by about as much.
constexpr float kHalfFitM = 2;

// About how many of the claims have a track at their places then.
float fit_at(Instant time, const View& view, Tracks& tracks) {
  std::vector<Slot> near;
  float total = 0;
  for (const Claim& claim : view.claims) {
    tracks.within(claim.position, 3 * kHalfFitM, time, near);
    float best = 0;
    for (const Slot slot : near) {
      if (tracks[slot].needs_dating()) continue;
      const float off_m2 = norm_squared(tracks.position(slot, time) - claim.position);
      best = std::max(best, 1 / (1 + off_m2 / square(kHalfFitM)));
    }
    total += best;
  }
  return total;
}

}  // namespace

bool fits_better_at(Instant other, const View& view, Tracks& tracks) {
  return fit_at(other, view, tracks) > fit_at(view.measured, view, tracks) + kClearlyBetter;
}

}  // namespace harborline::tracker

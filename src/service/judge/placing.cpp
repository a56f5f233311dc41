#include "judge/placing.h"

#include "base/ramp.h"
#include "sight/likeness.h"

namespace harborline::judge {
namespace {

constexpr float kUsualRangeM = 33;  // Of the sightings that are tallied.
// No make is sure of a range beyond these, for a vehicle and for anything smaller. Its deviation is this
// share of the rest.
constexpr float kSureRangeM[]{42, 15};
constexpr float kUnsureShare = 0.04F;
constexpr float kSharpM = 0.4F;  // A deviation that blurs nothing.
constexpr float kSharpDepthM2 =
    0.075F;  // A make whose depth is worse than its mean by more is far off sooner.

}  // namespace

float variance_of(Vec2 error, Vec2 offset, float growth, Family family, const Rates& rates) {
  const float mean = rates[kPlaceVariance];
  const float deeper = std::clamp(rates[kDepthVariance] - mean, -mean, mean);
  const float both =
      std::max(mean - std::abs(deeper), std::min(mean, kRateTraits[kPlaceVariance].least)) * square(growth);
  const float range_m = norm(offset);
  const float excess = 2 * deeper * square(range_m / kUsualRangeM);
  const float far = square(kUnsureShare * std::max(range_m - kSureRangeM[is_small(family) ? 1 : 0], 0.0F));
  const float along = square(dot(error, offset)) / (norm_squared(error) * square(range_m) + 1e-6F);
  return 1 / (along / (both + std::max(excess, far)) + (1 - along) / (both + std::max(-excess, 0.0F)));
}

Vec2 blur_of(Vec2 offset, const Rates& rates) {
  const Vec2 along = offset * (1 / (norm(offset) + 1e-3F));
  const auto variance = [&](Vec2 axis) { return variance_of(axis, offset, 1, Family::kCar, rates); };
  const Vec2 across{along.y, -along.x};
  const Vec2 axis = variance(across) > variance(along) ? across : along;
  return axis * std::max(1 - kSharpM / std::sqrt(variance(axis)), 0.0F);
}

float farness_of(Vec2 offset, bool may_be_misplaced, const Rates& rates) {
  const float times = std::max(
      std::sqrt(std::max(rates[kDepthVariance] - rates[kPlaceVariance], 0.0F) / kSharpDepthM2), 1.0F);
  return times > 1 || may_be_misplaced ? ramp(norm(offset) * times, kFarPhantomM[0], kFarPhantomM[1]) : 0;
}

}  // namespace harborline::judge

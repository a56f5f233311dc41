#include "tracker/update.h"

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// Two sightings give a velocity if they are at least this far apart in time.
constexpr float kShortestStepS = 0.02F;
// Others that know less than this still say what is far off, or a dissenter would take long to lose weight.
constexpr float kMostOthersVariance = 1;

// The given velocity, unless the vehicle's own sightings belie it. Otherwise a Kalman filter on the steps
// between those sightings, in which the vehicle's lasting errors cancel.
void find_velocity(const SeenVote* last, const Casting& casting, const Track& track, Vec2 fused,
                   SeenVote& vote) {
  Claim& claim = vote.claim;
  vote.velocity_variance = square(kVelocitySigmaMps);
  if (last == nullptr || casting.step_s < kShortestStepS || claim.age_s > 0) {
    if (claim.has_velocity) return;
    claim.velocity = last != nullptr ? last->claim.velocity : fused;
    vote.velocity_variance =
        last != nullptr ? last->velocity_variance : track.covariance.velocity + square(kVelocitySigmaMps);
    return;
  }
  const float step_s = casting.step_s + last->claim.age_s;
  const Vec2 step = claim.position - last->claim.position + last->claim.velocity * last->claim.age_s;
  if (claim.has_velocity) {
    const float claimed = norm_squared(claim.velocity * step_s);
    if (claimed < std::max(square(kBeliedAfterM), 4 * norm_squared(step))) return;
    claim.has_velocity = false;
  }
  const float noise = kJitterShare * claim.variance / square(step_s);
  const bool belied = last->claim.has_velocity && norm_squared(last->claim.velocity * step_s - step) > 1;
  const Vec2 prior = belied ? Vec2{} : last->claim.velocity;
  const float variance =
      belied ? square(track.parameters().speed_mps)
             : last->velocity_variance + square(track.parameters().acceleration_mps2) * step_s;
  const Vec2 surprise = step * (1 / step_s) - prior;
  // A step of over three sigmas joins two different objects.
  const float credible = std::min(3 * std::sqrt((variance + noise) / (norm_squared(surprise) + 1e-6F)), 1.0F);
  const float gain = variance / (variance + noise);
  claim.velocity = prior + surprise * (gain * credible);
  vote.velocity_variance = (1 - gain) * variance;
}

// By aspect, from 0 to 1: Cauchy's weight of the vote's residual. Its long tail tells the far from the very
// far, so a fit recovers from any start.
Floats agreement(const Claim& claim, const Track& track, Floats motion, Vec2 variances) {
  const Floats apart = lanes_of(claim.position, claim.velocity) - motion;
  const Floats size = lanes_of(claim.size);
  const Floats mean_size = track.tally.mean_size();
  const Floats stretch = (size - mean_size) / (lesser(size, mean_size) + 0.1F);
  const Floats turn = terms_of(claim.heading) - track.tally.mean_heading();
  const Floats stretches = pair_sums(stretch * stretch, stretch * stretch);
  const Floats residuals =
      pair_sums(apart * apart, __builtin_shufflevector(stretches, turn * turn, 0, 1, 4, 5)) *
      Floats{0.5F, 1, 1, 1};
  const Floats others =
      lesser(lanes_of(std::bit_cast<Vec2>(track.covariance)), Floats{} + kMostOthersVariance);
  const Floats scales = kScaleVariances * (lanes_of(variances) + others) +
                        Floats{0, 0, square(kSizeScale), square(kHeadingScale)};
  const Floats weights = scales / (scales + residuals);
  // A gate bounds a place's residual, so it can have Geman and McClure's weight, which falls away sooner.
  return weights * Floats{weights[kPlace], 1, 1, 1};
}

// Flags are masks here, since no processor could predict them from claim to claim.
void weigh_vote(const Casting& casting, const Track& track, Floats motion, SeenVote& vote) {
  const Claim& claim = vote.claim;
  const Tally& others = track.tally;
  const float age_s = claim.age_s + casting.mean_age_s;
  const float acceleration_mps2 = track.parameters().acceleration_mps2;
  const Vec2 variances{
      claim.variance + Covariance{0, vote.velocity_variance}.growth(age_s, acceleration_mps2),
      vote.velocity_variance + square(acceleration_mps2 * age_s)};
  const Floats precisions = 1 / lanes_of(variances, {1, 1});
  vote.precision = static_cast<std::int32_t>(256 * precisions[kPlace] + 1);
  const float most = kMostPrecisionShare / 256 *
                     static_cast<float>(others.ballot.precision + (int{others.ballot.seen < 2} << 20));

  // A witness need not agree with those that are none.
  const int compared = -((others.ballot.seen > 0) | ((others.reporters > 0) & !casting.witness));
  const int sized = -((others.ballot.sized > 0) | !casting.witness);
  const Ints held = (others.weights > 0) & compared & Ints{-1, -1, sized, -1};
  const Floats weights = lesser(precisions, Floats{std::min(most, kMostWeight), kMostWeight, 1, 1}) *
                         (held ? agreement(claim, track, motion, variances) : Floats{} + 1) *
                         Floats{casting.view.weight, 1, 1, 1};
  vote.weights = (ints_of(weights * kWeightSteps) + 1) &
                 Ints{-1, -1, -int{claim.size.length > 0}, -int{claim.has_heading}};
}

}  // namespace

HARBORLINE_VECTORISED SeenVote* weigh(const Casting& casting, const Associator& matches, const Tracks& tracks,
                                      SeenVote* __restrict votes) {
  const Tracks::Forecast forecast = tracks.forecast(casting.instant);
  for (const Claim& claim : casting.view.claims) {
    if (claim.slot == kNoSlot) continue;
    const Track& track = forecast.tracks[claim.slot];
    const Floats motion = forecast.motion(claim.slot);
    SeenVote& vote = *votes++;
    vote.claim = claim;
    vote.slot = claim.slot;
    vote.generation = track.generation;
    vote.seen = true;
    vote.correction = casting.view.bounded_correction(claim.position, high_of(motion));
    find_velocity(matches.last_vote(claim.slot), casting, track, high_of(motion), vote);
    weigh_vote(casting, track, motion, vote);
  }
  return votes;
}

}  // namespace harborline::tracker

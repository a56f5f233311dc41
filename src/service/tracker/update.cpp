#include "tracker/update.h"

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// Two sightings give a velocity if they are at least this far apart in time.
constexpr float kShortestStepS = 0.02F;
// Others that know less than this still say what is far off, or a dissenter would take long to lose weight.
constexpr float kMostOthersVariance = 1;

std::int32_t steps_of(float weight) { return static_cast<std::int32_t>(weight * kWeightSteps) + 1; }

// Cauchy's weight. Its long tail tells the far from the very far, so a fit recovers from any start.
float agreement(float squared_residual, float squared_scale) {
  return squared_scale / (squared_scale + squared_residual);
}

float agreement(Vec2 residual, float variance, float others_variance) {
  return agreement(norm_squared(residual),
                   kScaleVariances * (variance + std::min(others_variance, kMostOthersVariance)));
}

float agreement(Size one, std::array<float, 3> other) {
  const auto share = [](float a, float b) { return square((a - b) / (std::min(a, b) + 0.1F)); };
  return agreement(share(one.length, other[0]) + share(one.width, other[1]) + share(one.height, other[2]),
                   square(kSizeScale));
}

// The given velocity, unless the vehicle's own sightings belie it. Otherwise a Kalman filter on the steps
// between those sightings, in which the vehicle's lasting errors cancel.
void find_velocity(const SeenVote* last, const Casting& casting, const Tracks& tracks, SeenVote& vote) {
  Claim& claim = vote.claim;
  const Track& track = tracks[claim.slot];
  vote.velocity_variance = square(kVelocitySigmaMps);
  if (last == nullptr || casting.step_s < kShortestStepS || claim.age_s > 0) {
    if (claim.has_velocity) return;
    claim.velocity = last != nullptr ? last->claim.velocity : tracks.velocity(claim.slot);
    vote.velocity_variance =
        last != nullptr ? last->velocity_variance : track.covariance.velocity + square(kVelocitySigmaMps);
    return;
  }
  const float step_s = casting.step_s + last->claim.age_s;
  const Vec2 step = claim.position - last->claim.position + last->claim.velocity * last->claim.age_s;
  if (claim.has_velocity) {
    const float claimed = norm_squared(claim.velocity * step_s);
    if (claimed < square(kBeliedAfterM) || 4 * norm_squared(step) > claimed) return;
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

}  // namespace

HARBORLINE_VECTORISED void weigh(const Claim& claim, const SeenVote* last, const Casting& casting,
                                 const Tracks& tracks, SeenVote& vote) {
  const Track& track = tracks[claim.slot];
  const Tally& others = track.tally;
  vote.claim = claim;
  vote.slot = claim.slot;
  vote.generation = track.generation;
  vote.seen = true;
  vote.correction = casting.view.bounded_correction(claim.position, tracks.velocity(claim.slot));
  find_velocity(last, casting, tracks, vote);

  const float age_s = claim.age_s + casting.mean_age_s;
  const float acceleration_mps2 = track.parameters().acceleration_mps2;
  const float variance =
      claim.variance + Covariance{0, vote.velocity_variance}.growth(age_s, acceleration_mps2);
  const float velocity_variance = vote.velocity_variance + square(acceleration_mps2 * age_s);
  float position = 1 / variance;
  float velocity = 1 / velocity_variance;
  float size = 1;
  float heading = 1;
  vote.precision = static_cast<std::int32_t>(256 / variance + 1);
  if (others.ballot.seen >= 2)
    position = std::min(position, kMostPrecisionShare / 256 * static_cast<float>(others.ballot.precision));
  // A witness need not agree with those that are none.
  if (others.ballot.seen > 0 || (others.reporters > 0 && !casting.witness)) {
    // A gate bounds this residual, so it can have Geman and McClure's weight, which falls away sooner.
    const Vec2 residual = claim.position - tracks.position(claim.slot, casting.instant);
    position *= square(agreement(residual * std::sqrt(0.5F), variance, track.covariance.position));
    velocity *= agreement(vote.claim.velocity - tracks.velocity(claim.slot), velocity_variance,
                          track.covariance.velocity);
    if (others.size.weight > 0 && (others.ballot.sized > 0 || !casting.witness))
      size = agreement(claim.size, others.size.mean());
    if (others.heading.weight > 0) {
      const auto mean = others.heading.mean();
      heading = agreement(
          norm_squared(kDirections[static_cast<Heading>(2 * claim.heading)] - Vec2{mean[0], mean[1]}),
          square(kHeadingScale));
    }
  }
  vote.position_weight = steps_of(position * casting.view.weight);
  vote.velocity_weight = steps_of(velocity);
  vote.size_weight = claim.size.length > 0 ? steps_of(size) : 0;
  vote.heading_weight = claim.has_heading ? steps_of(heading) : 0;
}

}  // namespace harborline::tracker

#include "tracker/update.h"

#include "base/batch.h"
#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// Two sightings give a velocity if they are at least this far apart in time.
constexpr float kShortestStepS = 0.02F;
// Others that know less than this still say what is far off, or a dissenter would take long to lose weight.
constexpr float kMostOthersVariance = 1;
// Within this share of its scale, a median is smooth. More leaves it off the majority, and less is slower.
constexpr float kMedianScales = 0.3F;
// Places belie a velocity if they go this far from it within about a second, whichever way. Less takes the
// centre of a long vehicle that comes into view for its motion.
constexpr float kOutrunAfterM = 2;
// No step counts as faster than this beside the given velocity, so that one jump of a place is no motion.
constexpr float kMostSurpriseMps = 16;
// Places fit a velocity while they stay within so many of their variances of it. Fewer leaves noisy ones in
// doubt.
constexpr float kFittingVariances = 4;

// A first sighting with no velocity takes the track's, unless that is one vehicle's word. It is then unknown.
void borrow_velocity(const Track& track, Vec2 fused, SeenVote& vote) {
  const bool known = track.tally.reporters == 0 || track.tally.shapers().bears_out(kVelocity);
  vote.borrowed = true;
  vote.claim.velocity = known ? fused : Vec2{};
  vote.velocity_variance =
      known ? track.covariance.velocity + square(kVelocitySigmaMps) : square(track.parameters().speed_mps);
}

// A box longer than any road vehicle, such as a train's, may end where its sender's view does. Its centre
// then says nothing of how it moves along its length.
bool is_cut_by_the_view(const Claim& claim, const Track& track) {
  return std::min(claim.size.length, track.size.length) > kLongestVehicleM && !claim.own_body;
}

// The step that a sighting has made, as near to the claimed one as its box allows. A box that grows or
// shrinks at one end moves its centre by half as much.
Vec2 step_made(const Claim& claim, const Claim& last, const Track& track, Vec2 step, float step_s) {
  const Vec2 claimed = claim.velocity * step_s;
  const Vec2 axis = claim.has_heading ? kDirections[claim.heading] : track.axis();
  const float slack_m =
      is_cut_by_the_view(claim, track) ? INFINITY : std::abs(claim.size.length - last.size.length) / 2;
  const Vec2 surprise = step - claimed - axis * std::clamp(dot(step - claimed, axis), -slack_m, slack_m);
  return claimed + surprise * std::min(kMostSurpriseMps * step_s / (norm(surprise) + 1e-6F), 1.0F);
}

// Whether the places belie the given velocity: the ways that the two make differ by half of the longer.
bool follow_course(const Course& last, const Claim& claim, Vec2 step, float step_s, Course& course) {
  const float kept = std::max(1 - step_s / kBeliedMemoryS, 0.0F);
  course.way_claimed = last.way_claimed * kept + claim.velocity * step_s;
  course.way_made = last.way_made * kept + step;
  const float claimed_m2 = norm_squared(course.way_claimed);
  const float made_m2 = norm_squared(course.way_made);
  const float apart_m2 = norm_squared(course.way_claimed - course.way_made);
  const float variances = apart_m2 / claim.variance;
  const bool strays = variances >= kBeliedVariances[0];
  if (variances >= kFittingVariances) course.watched_s = 0;
  const bool stays_behind = claimed_m2 >= std::max(square(kBeliedAfterM), 4 * made_m2);
  course.gainsaid =
      strays && (stays_behind || apart_m2 >= std::max({square(kOutrunAfterM), claimed_m2 / 4, made_m2 / 4}));
  return course.gainsaid && (last.gainsaid || variances >= kBeliedVariances[1]);
}

// Over a long step another object may have come to about where this one was, unless an id says otherwise.
bool places_give_velocity(const Claim& claim, const Claim& last, const Track& track, float step_s) {
  return !is_cut_by_the_view(claim, track) && (step_s < kLongestLinedUpS || claim.own_body ||
                                               (claim.senders_id && claim.senders_id == last.senders_id));
}

// The given velocity, unless the vehicle's own sightings belie it. Otherwise a Kalman filter on the steps
// between those sightings, in which the vehicle's lasting errors cancel.
void find_velocity(const SeenVote* last, const Casting& casting, const Track& track, Vec2 fused,
                   SeenVote& vote) {
  Claim& claim = vote.claim;
  Course& course = vote.course;
  vote.velocity_variance = square(kVelocitySigmaMps);
  vote.borrowed = false;
  const bool steps = last != nullptr && casting.step_s >= kShortestStepS && claim.age_s == 0;
  course = last == nullptr || steps ? Course{} : last->course;
  if (claim.has_velocity) course.told = claim.velocity;
  if (!steps) {
    if (claim.has_velocity) return;
    if (last == nullptr) return borrow_velocity(track, fused, vote);
    claim.velocity = last->claim.velocity;
    vote.velocity_variance = last->velocity_variance;
    vote.borrowed = last->borrowed;
    return;
  }
  const float step_s = casting.step_s + last->claim.age_s;
  const Vec2 step = claim.position - last->claim.position + last->claim.velocity * last->claim.age_s;
  const bool given = claim.has_velocity;
  if (given || places_give_velocity(claim, last->claim, track, step_s))
    course.watched_s = last->course.watched_s + step_s;
  if (given) {
    // A velocity that was so false that its object had to be followed by id is belied at once if it comes
    // again.
    const Course before = !last->claim.followed ? last->course
                                                : Course{.way_claimed = claim.velocity * kBeliedMemoryS,
                                                         .way_made = last->claim.velocity * kBeliedMemoryS,
                                                         .gainsaid = true};
    if (!follow_course(before, claim, step_made(claim, last->claim, track, step, step_s), step_s, course))
      return;
    claim.has_velocity = false;
  }
  const float noise = kJitterShare * claim.variance / square(step_s);
  const float strayed_m2 = norm_squared(last->claim.velocity * step_s - step);
  const bool belied = last->borrowed ? strayed_m2 > std::max(norm_squared(step), square(kBeliedAfterM) / 4)
                                     : last->claim.has_velocity && (given || strayed_m2 > 1);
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

// A sensor gives a low score to what it has just lost, but also to what it just sees poorly.
void outlast_doubt(const SeenVote* last, const Casting& casting, SeenVote& vote) {
  vote.unsure_s = vote.claim.sure || last == nullptr ? 0 : last->unsure_s + casting.step_s;
  vote.claim.sure |= vote.unsure_s > kLongestUnsureS;
}

// A sighting, beside what the other vehicles say of its object.
struct Comparison {
  float x, y, vx, vy, length, width, height, axis_x, axis_y;  // The axis is at twice its angle.
  float variance, velocity_variance, age_s;
  int has_heading, has_length, has_girth;
  float track_x, track_y, track_vx, track_vy, track_variance, track_velocity_variance, acceleration_mps2;
  float lengths, widths, heights, axes_x, axes_y;  // These are sums, with the next two weights.
  int size_weight, heading_weight;
  int seen, sized, headed, precision, reporters;
  int agreeing_on_heading;
};

struct Weights {
  int place, velocity, size, heading, precision, agrees;
  float correction_x, correction_y;
};

Comparison comparison_of(const SeenVote& vote, const Track& track, Floats at_epoch) {
  const Claim& claim = vote.claim;
  const Tally& others = track.tally;
  const Floats sizes = __builtin_convertvector(others.sizes, Floats);
  const Floats axes = __builtin_convertvector(others.headings, Floats);
  const Size size = size_or_typical(claim.size, claim.kind);
  const Vec2 axis = kHeadingTerms[claim.heading][0];
  return {claim.position.x,
          claim.position.y,
          claim.velocity.x,
          claim.velocity.y,
          size.length,
          size.width,
          size.height,
          axis.x,
          axis.y,
          claim.variance,
          vote.velocity_variance,
          claim.age_s,
          claim.has_heading,
          claim.size.length > 0,
          claim.size.width + claim.size.height > 0,
          at_epoch[0],
          at_epoch[1],
          at_epoch[2],
          at_epoch[3],
          track.covariance.position,
          track.covariance.velocity,
          track.parameters().acceleration_mps2,
          sizes[0],
          sizes[1],
          sizes[2],
          axes[0],
          axes[1],
          others.weights[kSize],
          others.weights[kHeading],
          others.ballot.seen,
          others.ballot.sized,
          others.ballot.headed,
          others.ballot.precision,
          others.reporters,
          others.ballot.agreeing[kHeading]};
}

// Cauchy's weight. Its long tail tells the far from the very far.
float agreement(Mask compared, float squared_residual, float squared_scale) {
  return choose(compared, squared_scale / (squared_scale + squared_residual), 1.0F);
}

float agreement(Mask compared, float squared_residual, float variance, float others_variance) {
  return agreement(compared, squared_residual,
                   kScaleVariances * (variance + std::min(others_variance, float{kMostOthersVariance})));
}

// By Cauchy's weight, far dissenters can't move the mean of a few who came first, however many they are. So
// while most witnesses gainsay a mean, each pulls on it equally hard, which takes it to their median.
// The counts are of the other witnesses.
float weight_among(int given, int agreeing, float share, float squared_scales) {
  const int upholding = agreeing + (1 & mask_if(share >= kLeastAgreement));
  const Mask outvoted = mask_if(given >= 2) & mask_if(given + 1 > 2 * upholding);
  return choose(outvoted, 1 / std::sqrt(1 + squared_scales / square(kMedianScales)), share);
}

int steps_of(float weight) {
  return static_cast<int>(std::min(weight, float{kMostWeight}) * kWeightSteps) + 1;
}

// It takes a batch at once, so it must not branch.
Weights weights_of(const Comparison& one, const Casting& casting, float time_s) {
  const float age_s = one.age_s + casting.mean_age_s;
  const float variance =
      one.variance + Covariance{0, one.velocity_variance}.growth(age_s, one.acceleration_mps2);
  const float velocity_variance = one.velocity_variance + square(one.acceleration_mps2 * age_s);
  const float precision = 1 / std::max(variance, 1 / kMostWeight);
  const float most = choose(mask_if(one.seen >= 2),
                            kMostPrecisionShare / 256 * static_cast<float>(one.precision), precision);

  // A witness need not agree with those that are none.
  const Mask outsider = mask_if(!casting.witness);
  const Mask compared = mask_if(one.seen > 0) | (mask_if(one.reporters > 0) & outsider);
  const Vec2 track_velocity{one.track_vx, one.track_vy};
  const Vec2 residual = Vec2{one.x, one.y} - (Vec2{one.track_x, one.track_y} + track_velocity * time_s);
  // A gate bounds this residual, so it can have Geman and McClure's weight, which falls away sooner.
  const float place = square(agreement(compared, norm_squared(residual) / 2, variance, one.track_variance));
  const float velocity = agreement(compared, norm_squared(Vec2{one.vx, one.vy} - track_velocity),
                                   velocity_variance, one.track_velocity_variance);
  const auto per = [](int weight) {
    return 1 / (Tally::kValueSteps * static_cast<float>(std::max(weight, 1)));
  };
  const auto stretch = [share = per(one.size_weight)](float side, float sum) {
    return square((side - sum * share) / (std::min(side, sum * share) + 0.1F));
  };
  const float size = agreement(
      compared & mask_if(one.size_weight > 0) & (mask_if(one.sized > 0) | outsider),
      stretch(one.length, one.lengths) + stretch(one.width, one.widths) + stretch(one.height, one.heights),
      square(kSizeScale));
  const Vec2 turn = Vec2{one.axis_x, one.axis_y} - Vec2{one.axes_x, one.axes_y} * per(one.heading_weight);
  const float heading =
      agreement(compared & mask_if(one.heading_weight > 0) & (mask_if(one.headed > 0) | outsider),
                norm_squared(turn), square(kHeadingScale));
  const auto bit = [](Aspect aspect, Mask given, float share) {
    return 1 << aspect & given & mask_if(share >= kLeastAgreement);
  };
  const float heading_weight = weight_among(one.headed & ~outsider, one.agreeing_on_heading, heading,
                                            norm_squared(turn) / square(kHeadingScale));
  const Vec2 correction = casting.view.bounded_correction({one.x, one.y}, track_velocity);
  return {steps_of(std::min(precision, most) * place * casting.view.weight),
          steps_of(velocity / std::max(velocity_variance, 1 / kMostWeight)),
          steps_of(size * choose(mask_if(one.has_length != 0), 1.0F, kLengthlessShare)) &
              mask_if(one.has_girth != 0),
          steps_of(heading_weight) & mask_if(one.has_heading != 0),
          static_cast<int>(256 * precision + 1),
          bit(kVelocity, mask_if(true), velocity) | bit(kSize, mask_if(one.has_length != 0), size) |
              bit(kHeading, mask_if(one.has_heading != 0), heading),
          correction.x,
          correction.y};
}

}  // namespace

HARBORLINE_VECTORISED SeenVote* weigh(const Casting& casting, const Associator& matches, const Tracks& tracks,
                                      SeenVote* __restrict votes) {
  const Tracks::Forecast forecast = tracks.forecast(casting.instant);
  Batch<Comparison> comparisons;
  Batch<Weights> weights;
  for (auto claim = casting.view.claims.begin(); claim != casting.view.claims.end();) {
    std::size_t count = 0;
    for (; claim != casting.view.claims.end() && count < kBatchLanes; ++claim) {
      if (claim->slot == kNoSlot) continue;
      const Track& track = forecast.tracks[claim->slot];
      const Floats motion = forecast.at_epoch(claim->slot);
      SeenVote& vote = votes[count];
      vote.claim = *claim;
      vote.slot = claim->slot;
      vote.generation = track.generation;
      vote.seen = true;
      find_velocity(matches.last_vote(claim->slot), casting, track, high_of(motion), vote);
      outlast_doubt(matches.last_vote(claim->slot), casting, vote);
      comparisons.set(count++, comparison_of(vote, track, motion));
    }
    weights.map(comparisons,
                [&](const Comparison& one) { return weights_of(one, casting, forecast.time_s); });
    for (std::size_t lane = 0; lane < count; ++lane, ++votes) {
      const Weights found = weights[lane];
      votes->weights = Ints{found.place, found.velocity, found.size, found.heading};
      votes->correction = {found.correction_x, found.correction_y};
      votes->precision = found.precision;
      votes->agrees = found.agrees & ~(votes->borrowed << kVelocity);
    }
  }
  return votes;
}

}  // namespace harborline::tracker

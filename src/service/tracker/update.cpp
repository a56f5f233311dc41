#include "tracker/update.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tracker/update.cpp"
#include <hwy/foreach_target.h>

#include "tracker/rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::tracker::HWY_NAMESPACE {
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

// What a sighting is compared with, besides its sender's last one: the track, as the others see it.
struct Others {
  Motion motion;
  std::array<int, 4> weights;
  std::array<float, 4> sizes;  // These two are the tally's sums.
  Vec2 axes;
  Vec2 claimed_axis;  // At twice its angle, as those are.
  Vec2 along;         // The claim's box, or failing that the track's.
  Covariance covariance;
  float length_m;
  int precision;
  std::int16_t reporters;
  Family family;
  bool lends_velocity, has_last, same_id;
  std::int16_t agreeing_on_heading;
  std::array<std::int16_t, 8> counts;  // The first of its ballot's.
  bool is_like_it;
};

constexpr const Others& kOthers = kAny<Others>;
constexpr const SeenVote& kVote = kAny<SeenVote>;
constexpr const Claim& kClaim = kVote.claim;

// A vector of sightings, each beside its sender's last of the same track, which is blank if there was none.
struct Sightings {
  const Casting& casting;
  Rows<SeenVote> vote, last;
  Rows<Others> others;

  Reals parameter(auto field) const { return look_up(kByFamily, others[kOthers.family], field); }
  Reals step_s() const { return casting.step_s + last[kClaim.age_s]; }
  Points step() const {
    return vote[kClaim.position] - last[kClaim.position] + last[kClaim.velocity] * last[kClaim.age_s];
  }
  // A box longer than any road vehicle, such as a train's, may end where its sender's view does. Its centre
  // then says nothing of how it moves along its length.
  Masks is_cut_by_the_view() const {
    return (min(vote[kClaim.size.length], others[kOthers.length_m]) > kLongestVehicleM) &
           ~vote[kClaim.own_body];
  }
  // Over a long step another object may have come to about where this one was, unless an id says otherwise.
  Masks places_give_velocity() const {
    return ~is_cut_by_the_view() &
           ((step_s() < kLongestLinedUpS) | vote[kClaim.own_body] | others[kOthers.same_id]);
  }

  // The step that a sighting has made, as near to the claimed one as its box allows. A box that grows or
  // shrinks at one end moves its centre by half as much.
  Points step_made() const {
    const Points claimed = vote[kClaim.velocity] * step_s();
    const Points axis = others[kOthers.along];
    const Reals slack_m =
        is_cut_by_the_view() ? INFINITY : abs(vote[kClaim.size.length] - last[kClaim.size.length]) / 2;
    const Points surprise =
        step() - claimed - axis * min(max(dot(step() - claimed, axis), -slack_m), slack_m);
    return claimed +
           surprise * min(kMostSurpriseMps * step_s() / (sqrt(norm_squared(surprise)) + 1e-6F), 1.0F);
  }

  // Returns whether the places belie the given velocity: the ways that the two make differ by half of the
  // longer.
  Masks follow_course(Masks steps) {
    const Masks given = vote[kClaim.has_velocity];
    const Points velocity = vote[kClaim.velocity];
    // A velocity that was so false that its object had to be followed by id is belied at once if it comes
    // again.
    const Masks followed = last[kClaim.followed];
    const Reals kept = max(1 - step_s() / kBeliedMemoryS, 0.0F);
    const Points claimed =
        choose(followed, velocity * kBeliedMemoryS, last[kVote.course.way_claimed]) * kept +
        velocity * step_s();
    const Points made =
        choose(followed, last[kClaim.velocity] * kBeliedMemoryS, last[kVote.course.way_made]) * kept +
        step_made();
    const Reals claimed_m2 = norm_squared(claimed);
    const Reals made_m2 = norm_squared(made);
    const Reals apart_m2 = norm_squared(claimed - made);
    const Reals variances = apart_m2 / vote[kClaim.variance];
    const Masks stays_behind = claimed_m2 >= max(square(kBeliedAfterM), 4 * made_m2);
    const Masks gainsaid =
        given & (variances >= kBeliedVariances[0]) &
        (stays_behind | (apart_m2 >= max(square(kOutrunAfterM), max(claimed_m2, made_m2) / 4)));
    const Masks in_keeping = given ? variances < kFittingVariances : places_give_velocity();
    const Reals watched_s = last[kVote.course.watched_s];
    vote.set(kVote.course.told, choose(given, velocity, last[kVote.course.told]));
    vote.set(kVote.course.way_claimed,
             choose(steps, choose(given, claimed, Points()), last[kVote.course.way_claimed]));
    vote.set(kVote.course.way_made,
             choose(steps, choose(given, made, Points()), last[kVote.course.way_made]));
    vote.set(kVote.course.watched_s, steps ? (in_keeping ? watched_s + step_s() : 0) : watched_s);
    vote.set(kVote.is_told, given | (~steps & last[kVote.is_told]));
    vote.set(kVote.gainsaid, steps ? gainsaid : last[kVote.gainsaid]);
    return steps & gainsaid & (followed | last[kVote.gainsaid] | (variances >= kBeliedVariances[1]));
  }

  void take_velocity(Masks taking, Points velocity, Reals variance) {
    vote.set(kClaim.velocity, choose(taking, velocity, vote[kClaim.velocity]));
    vote.set(kVote.velocity_variance, taking ? variance : vote[kVote.velocity_variance]);
  }

  // A Kalman filter on the steps between one vehicle's sightings, in which its lasting errors cancel.
  void filter_velocity(Masks filtered) {
    const Points before = last[kClaim.velocity];
    const Reals noise = kJitterShare * vote[kClaim.variance] / square(step_s());
    const Reals strayed_m2 = norm_squared(before * step_s() - step());
    const Masks belied = last[kVote.borrowed]
                             ? strayed_m2 > max(norm_squared(step()), square(kBeliedAfterM) / 4)
                             : last[kClaim.has_velocity] & (vote[kClaim.has_velocity] | (strayed_m2 > 1));
    const Points prior = choose(belied, Points(), before);
    const Reals variance = belied ? square(parameter(&FamilyParameters::speed_mps))
                                  : last[kVote.velocity_variance] +
                                        square(parameter(&FamilyParameters::acceleration_mps2)) * step_s();
    const Points surprise = step() * (1 / step_s()) - prior;
    // A step of over three sigmas joins two different objects.
    const Reals credible = min(3 * sqrt((variance + noise) / (norm_squared(surprise) + 1e-6F)), 1.0F);
    const Reals gain = variance / (variance + noise);
    take_velocity(filtered, prior + surprise * (gain * credible), (1 - gain) * variance);
    vote.set(kClaim.has_velocity, vote[kClaim.has_velocity] & ~filtered);
  }

  // The given velocity, unless the vehicle's own sightings belie it.
  void find_velocity() {
    const Masks steps =
        others[kOthers.has_last] & each(casting.step_s >= kShortestStepS) & (vote[kClaim.age_s] == 0);
    const Masks lacks = ~vote[kClaim.has_velocity] | follow_course(steps);
    const Masks is_first = lacks & ~others[kOthers.has_last];
    vote.set(kVote.velocity_variance, each(square(kVelocitySigmaMps)));
    vote.set(kVote.borrowed, is_first | (lacks & ~steps & last[kVote.borrowed]));
    if (!any(lacks)) return;
    filter_velocity(lacks & steps);
    take_velocity(lacks & ~steps, last[kClaim.velocity], last[kVote.velocity_variance]);
    // A first sighting takes the track's, unless that is one vehicle's word. It is then unknown.
    take_velocity(is_first, Points(), square(parameter(&FamilyParameters::speed_mps)));
    take_velocity(is_first & others[kOthers.lends_velocity], others[kOthers.motion.velocity],
                  others[kOthers.covariance.velocity] + square(kVelocitySigmaMps));
  }

  // A sensor gives a low score to what it has just lost, but also to what it just sees poorly.
  void outlast_doubt() {
    vote.set(kVote.unsure_s,
             (vote[kClaim.sure] | ~others[kOthers.has_last]) ? 0 : last[kVote.unsure_s] + casting.step_s);
    vote.set(kClaim.sure, vote[kClaim.sure] | (vote[kVote.unsure_s] > kLongestUnsureS));
  }
};

// Cauchy's weight. Its long tail tells the far from the very far.
Reals agreement(Masks compared, Reals squared_residual, auto squared_scale) {
  return compared ? squared_scale / (squared_scale + squared_residual) : 1;
}

Reals agreement(Masks compared, Reals squared_residual, Reals variance, Reals others_variance) {
  return agreement(compared, squared_residual,
                   kScaleVariances * (variance + min(others_variance, kMostOthersVariance)));
}

// By Cauchy's weight, far dissenters can't move the mean of a few who came first, however many they are. So
// while most witnesses gainsay a mean, each pulls on it equally hard, which takes it to their median.
// The counts are of the other witnesses.
Reals weight_among(Counts given, Counts agreeing, Reals share, Reals squared_scales) {
  const Counts upholding = agreeing + (1 & (share >= kLeastAgreement));
  const Masks outvoted = (given >= 2) & (given + 1 > 2 * upholding);
  return outvoted ? 1 / sqrt(1 + squared_scales / square(kMedianScales)) : share;
}

Counts steps_of(Reals weight) { return counts(min(weight, kMostWeight) * kWeightSteps) + 1; }

constexpr std::size_t index_of(std::size_t ballot_offset) { return ballot_offset / sizeof(std::int16_t); }

// `shares` are those of its weight that it keeps for its velocity, size and heading.
Counts counts_of(const Rows<SeenVote>& vote, Masks sized, Masks is_like_it,
                 const std::array<Reals, 3>& shares) {
  const auto bit = [](std::size_t offset, Masks counted) { return counted & (1 << index_of(offset)); };
  const auto agrees = [&](Aspect aspect, Masks given) {
    return bit(offsetof(Ballot, agreeing), given & (shares[aspect - kVelocity] >= kLeastAgreement))
           << +aspect;
  };
  const Masks has_length = vote[kClaim.size.length] > 0;
  return bit(offsetof(Ballot, seen), each(true)) | bit(offsetof(Ballot, sure), vote[kClaim.sure]) |
         bit(offsetof(Ballot, agreeing), is_like_it) << +kPlace | bit(offsetof(Ballot, sized), sized) |
         bit(offsetof(Ballot, with_length), has_length) |
         bit(offsetof(Ballot, with_height), vote[kClaim.has_height]) |
         bit(offsetof(Ballot, in_parts), vote[kClaim.in_parts]) |
         bit(offsetof(Ballot, headed), vote[kClaim.has_heading]) | agrees(kVelocity, ~vote[kVote.borrowed]) |
         agrees(kSize, has_length) | agrees(kHeading, vote[kClaim.has_heading]) |
         bit(offsetof(Ballot, naming), ~is(vote[kClaim.kind], ObjectClass::kUnknown))
             << family_of(vote[kClaim.kind]);
}

void find_weights(Sightings& sightings, float time_s) {
  auto& [casting, vote, last, others] = sightings;
  const Counts seen = others[kOthers.counts[index_of(offsetof(Ballot, seen))]];
  const Counts sized = others[kOthers.counts[index_of(offsetof(Ballot, sized))]];
  const Counts headed = others[kOthers.counts[index_of(offsetof(Ballot, headed))]];
  const Reals age_s = vote[kClaim.age_s] + casting.mean_age_s;
  const Reals gained_mps = sightings.parameter(&FamilyParameters::acceleration_mps2) * age_s;
  const Reals variance =
      vote[kClaim.variance] + square(age_s) * (vote[kVote.velocity_variance] + square(gained_mps / 2));
  const Reals velocity_variance = vote[kVote.velocity_variance] + square(gained_mps);
  const Reals precision = 1 / max(variance, 1 / kMostWeight);
  const Reals most = seen >= 2 ? kMostPrecisionShare / 256 * reals(others[kOthers.precision]) : precision;

  // A witness need not agree with those that are none.
  const Masks outsider = each(!casting.witness);
  const Masks compared = (seen > 0) | ((others[kOthers.reporters] > 0) & outsider);
  const Points track_velocity = others[kOthers.motion.velocity];
  const Points residual = vote[kClaim.position] - (others[kOthers.motion.position] + track_velocity * time_s);
  // A gate bounds this residual, so it can have Geman and McClure's weight, which falls away sooner.
  const Reals place =
      square(agreement(compared, norm_squared(residual) / 2, variance, others[kOthers.covariance.position]));
  const Reals velocity = agreement(compared, norm_squared(vote[kClaim.velocity] - track_velocity),
                                   velocity_variance, others[kOthers.covariance.velocity]);
  const Counts size_weight = others[kOthers.weights[kSize]];
  const Counts heading_weight = others[kOthers.weights[kHeading]];
  const auto per = [](Counts weight) { return 1 / (Tally::kValueSteps * reals(max(weight, 1))); };
  const auto stretch = [share = per(size_weight)](Reals side, Reals sum) {
    return square((side - sum * share) / (min(side, sum * share) + 0.1F));
  };
  const Sizes given = vote[kClaim.size];
  const Sizes box = size_or_typical(given, vote[kClaim.kind]);
  const Reals stretched = stretch(box.length, others[kOthers.sizes[0]]) +
                          stretch(box.width, others[kOthers.sizes[1]]) +
                          stretch(box.height, others[kOthers.sizes[2]]);
  const Reals size =
      agreement(compared & (size_weight > 0) & ((sized > 0) | outsider), stretched, square(kSizeScale));
  const Reals turn = norm_squared(others[kOthers.claimed_axis] - others[kOthers.axes] * per(heading_weight));
  const Reals heading =
      agreement(compared & (heading_weight > 0) & ((headed > 0) | outsider), turn, square(kHeadingScale));
  const Reals among = weight_among(headed & ~outsider, others[kOthers.agreeing_on_heading], heading,
                                   turn / square(kHeadingScale));
  const Masks has_girth = given.width + given.height > 0;
  vote.set(kVote.weights, {steps_of(min(precision, most) * place * casting.view.weight),
                           steps_of(velocity / max(velocity_variance, 1 / kMostWeight)),
                           steps_of(given.length > 0 ? size : size * kLengthlessShare) & has_girth,
                           steps_of(among) & vote[kClaim.has_heading]});
  vote.set(kVote.correction, bounded_correction(casting.view, vote[kClaim.position], track_velocity));
  vote.set(kVote.precision, counts(256 * precision + 1));
  vote.set(kVote.counts, counts_of(vote, has_girth, others[kOthers.is_like_it], {velocity, size, heading}));
}

void take_others(const Claim& claim, const SeenVote* last, const Track& track, Floats motion,
                 Others& others) {
  const Tally& tally = track.tally;
  // A mean stays with those who came first. So a box is compared with the one that most witnesses bear out.
  const Floats sizes = track.firm_size ? lanes_of(track.shown_size) *
                                             (Tally::kValueSteps * static_cast<float>(tally.weights[kSize]))
                                       : __builtin_convertvector(tally.sizes, Floats);
  std::memcpy(static_cast<void*>(&others.motion), &motion, sizeof motion);
  std::memcpy(&others.weights, &tally.weights, sizeof others.weights);
  std::memcpy(&others.sizes, &sizes, sizeof sizes);
  std::memcpy(&others.counts, &tally.ballot, sizeof others.counts);
  others.axes = low_of(__builtin_convertvector(tally.headings, Floats));
  others.claimed_axis = kHeadingTerms[claim.heading][0];
  others.along = kDirections[claim.has_heading ? claim.heading : track.heading];
  others.covariance = track.covariance;
  others.length_m = track.size.length;
  others.precision = tally.ballot.precision;
  others.reporters = tally.reporters;
  others.family = track.family;
  others.agreeing_on_heading = tally.ballot.agreeing[kHeading];
  others.is_like_it = !is_unlike(claim, track);
  others.has_last = last != &kVote;
  others.lends_velocity =
      !claim.has_velocity && (tally.reporters == 0 || tally.shapers().bears_out(kVelocity));
  others.same_id = !claim.has_velocity && claim.senders_id && claim.senders_id == last->claim.senders_id;
}

}  // namespace

HWY_FLATTEN SeenVote* weigh(const Casting& casting, const Associator& matches, const Forecast forecast,
                            SeenVote* __restrict votes) {
  std::array<Others, kLanes> others;
  std::array<const SeenVote*, kLanes> lasts;
  for (auto claim = casting.view.claims.begin(), end = casting.view.claims.end();;) {
    std::size_t count = 0;
    for (; claim != end && count < kLanes; ++claim) {
      if (claim->slot == kNoSlot) continue;
      const Track& track = forecast.tracks[claim->slot];
      votes[count].claim = *claim;
      static_cast<Vote&>(votes[count]) = {{claim->slot, track.generation}, Standing::kNone, true};
      lasts[count] = &matches.last_vote_or(claim->slot, kVote);
      take_others(*claim, lasts[count], track, forecast.at_epoch(claim->slot), others[count]);
      ++count;
    }
    if (count == 0) return votes;
    Sightings sightings{casting,
                        {votes, count},
                        {count, [&](std::size_t lane) { return lasts[lane]; }},
                        {others.data(), count}};
    sightings.vote.load(kVote.slot, kVote.borrowed);
    sightings.last.load();
    sightings.others.load();
    sightings.find_velocity();
    sightings.outlast_doubt();
    find_weights(sightings, forecast.time_s);
    sightings.vote.store();
    votes += count;
  }
}

}  // namespace harborline::tracker::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::tracker {

HWY_EXPORT(weigh);

SeenVote* weigh(const Casting& casting, const Associator& matches, const Tracks& tracks, SeenVote* votes) {
  return HWY_DYNAMIC_DISPATCH(weigh)(casting, matches, tracks.forecast(casting.instant), votes);
}

}  // namespace harborline::tracker
#endif

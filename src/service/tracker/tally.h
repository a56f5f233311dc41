// The sums of the current votes on one object. Taking a vehicle's last vote out leaves what the others say,
// at the same cost however many they are. The sums are whole numbers, so a vote leaves no trace.
#pragma once

#include "tracker/view.h"

namespace harborline::tracker {

// Weights are precisions in these steps.
inline constexpr float kWeightSteps = 65536;
// Trust is in these steps. A vote of no witness has one, so it shapes an object only when nothing else does.
inline constexpr int kTrustBits = 10;
inline constexpr float kTrustSteps = 1 << kTrustBits;
inline constexpr float kStepsPerNat = 16;

// In which ballot a vote counts.
enum class Standing : std::uint8_t {
  kNone,
  kSeconds,  // In none, since another vehicle speaks for its group or holds its spot.
  kWitness,
  kOnTrial,
};

// What a vehicle says of one track. A miss is no more than this.
struct Vote {
  Slot slot = kNoSlot;
  std::uint16_t generation = 0;
  Standing standing{};
  bool seen = false;  // If so, it is a SeenVote.
  bool covered = false;
  std::uint8_t nats = 0;
};

struct SeenVote : Vote {
  Claim claim;  // Its velocity is derived if none was given.
  Vec2 correction;
  float velocity_variance = 0;
  std::int32_t position_weight = 0;
  std::int32_t velocity_weight = 0;
  std::int32_t size_weight = 0;
  std::int32_t heading_weight = 0;
  std::int32_t precision = 0;  // Of the position, whether or not it agrees, in 256ths.
};

// What independent witnesses say of whether an object is there.
struct Ballot {
  std::int16_t seen = 0;
  std::int16_t sure = 0;
  std::int16_t sized = 0;
  std::int16_t in_parts = 0;
  std::int16_t missed = 0;
  std::int16_t covered = 0;  // Those of `missed` with a good view.
  std::int32_t seen_trust = 0;
  std::int32_t missed_trust = 0;
  std::int32_t covered_trust = 0;
  std::int32_t nats = 0;
  std::int32_t precision = 0;

  // `sign` is 1 to add the vote and -1 to take it out.
  void count(const SeenVote& vote, int trust, int sign) {
    seen += sign;
    sure += sign * vote.claim.sure;
    sized += sign * (vote.size_weight > 0);
    in_parts += sign * vote.claim.in_parts;
    seen_trust += sign * trust;
    precision += sign * vote.precision;
  }
  void count(const Vote& vote, int trust, int sign) {
    missed += sign;
    covered += sign * vote.covered;
    missed_trust += sign * trust;
    covered_trust += sign * trust * vote.covered;
    nats += sign * vote.nats;
  }
};

template <std::size_t kCount>
struct WeightedSum {
  using Values = std::array<float, kCount>;
  static constexpr float kSteps = 1024;

  std::int64_t weight = 0;
  std::array<std::int64_t, kCount> totals{};

  void add(std::int64_t by, const Values& values) {
    weight += by;
    for (std::size_t index = 0; index < kCount; ++index)
      totals[index] += by * static_cast<std::int64_t>(values[index] * kSteps);
  }
  // These two need some weight.
  float variance() const { return kWeightSteps / static_cast<float>(weight); }
  Values mean() const {
    const float share = variance() * (1 / (kWeightSteps * kSteps));
    Values values;
    for (std::size_t index = 0; index < kCount; ++index)
      values[index] = static_cast<float>(totals[index]) * share;
    return values;
  }
};

constexpr Vec2 vector_of(const auto& values) { return {values[0], values[1]}; }

struct Tally {
  // A witness's vote for a class. Three that name none outvote one that does.
  static constexpr int kNamesClass = 32;
  static constexpr int kNamesNone = 12;

  Ballot ballot;
  std::int16_t reporters = 0;  // Witnesses or not.
  std::int16_t seconders = 0;
  std::array<std::uint16_t, kObjectClassCount> classes{};
  std::int16_t namers = 0;     // Reporters whose class is a detector's, and not a guess from their own size.
  WeightedSum<4> position;     // Each at its own instant, and its correction.
  std::uint64_t instants = 0;  // With the positions' weights. It wraps, which differences survive.
  WeightedSum<2> velocity;
  WeightedSum<3> size;
  WeightedSum<4> heading;  // The axis at twice its angle, where a half turn is none, and the direction.
  Ballot on_trial;

  void count_in_ballot(const auto& vote, int trust, int sign) {
    if (vote.standing == Standing::kWitness) ballot.count(vote, trust, sign);
    if (vote.standing == Standing::kOnTrial) on_trial.count(vote, trust, sign);
  }
  void count(const Vote& miss, int trust, Instant /*instant*/, int sign) {
    count_in_ballot(miss, trust, sign);
  }
  [[gnu::always_inline]] void count(const SeenVote& vote, int trust, Instant instant, int sign) {
    count_in_ballot(vote, trust, sign);
    const bool witness = vote.standing == Standing::kWitness;
    const Claim& claim = vote.claim;
    const auto weighed = [&](std::int64_t weight) {
      return sign * ((weight * (witness ? trust : 1) + (1 << kTrustBits) - 1) >> kTrustBits);
    };
    reporters += sign;
    seconders += sign * (vote.standing == Standing::kSeconds);
    namers += sign * !claim.own_body;
    const int names = claim.kind == ObjectClass::kUnknown ? kNamesNone : kNamesClass;
    classes[raw(claim.kind)] += sign * (claim.own_body ? 1 : witness ? names : 2);
    const std::int64_t weight = weighed(vote.position_weight);
    position.add(weight, {claim.position.x, claim.position.y, vote.correction.x, vote.correction.y});
    instants += static_cast<std::uint64_t>(weight) * instant.time_since_epoch().count();
    velocity.add(weighed(vote.velocity_weight), {claim.velocity.x, claim.velocity.y});
    size.add(weighed(vote.size_weight), {claim.size.length, claim.size.width, claim.size.height});
    const Vec2 axis = kDirections[static_cast<Heading>(2 * claim.heading)];
    const Vec2 ahead = kDirections[claim.heading];
    heading.add(weighed(vote.heading_weight), {axis.x, axis.y, ahead.x, ahead.y});
  }

  // These two need a reporter. The mean place is carried on by the mean velocity, so no vehicle's own moves
  // it.
  float mean_age_s(Instant time) const {
    const auto waited = static_cast<std::int64_t>(
        static_cast<std::uint64_t>(position.weight) * time.time_since_epoch().count() - instants);
    return static_cast<float>(waited) * position.variance() * (1e-6F / kWeightSteps);
  }
  Vec2 position_at(Instant time, Vec2 mean_velocity) const {
    return vector_of(position.mean()) + mean_velocity * mean_age_s(time);
  }

  // A tie goes to `standing`.
  ObjectClass likeliest_class(ObjectClass standing) const {
    std::size_t best = raw(standing);
    for (std::size_t kind = 0; kind < kObjectClassCount; ++kind)
      best = classes[kind] > classes[best] ? kind : best;
    return static_cast<ObjectClass>(best);
  }
};

}  // namespace harborline::tracker

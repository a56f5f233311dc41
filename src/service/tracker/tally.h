// The sums of the current votes on one object. Taking a vehicle's last vote out leaves what the others say,
// at the same cost however many they are. The sums are whole numbers, so a vote leaves no trace.
#pragma once

#include <bit>

#include "base/lanes.h"
#include "base/masks.h"
#include "tracker/view.h"

namespace harborline::tracker {

// Weights are precisions in these steps.
inline constexpr float kWeightSteps = 65536;
// No vote has more, so that 31 bits hold its product with a trust, and the sum of 2,000.
inline constexpr float kMostWeight = 16;
// Trust is in these steps. A vote of no witness has one, so it shapes an object only when nothing else does.
inline constexpr int kTrustBits = 10;
inline constexpr float kTrustSteps = 1 << kTrustBits;
inline constexpr float kStepsPerNat = 16;
// Misses are also counted by eight levels of sureness, from so many of those steps and so many apart.
inline constexpr int kFirstLevel = 44;
inline constexpr int kLevelSteps = 10;
inline constexpr std::uint64_t kEachLevel = 0x0101010101010101;

// In which ballot a vote counts.
enum class Standing : std::uint8_t {
  kNone,
  kSeconds,  // In none, since another vehicle speaks for its group or holds its spot.
  kWitness,
  kOnTrial,
};

// The track that a vote is on.
struct Subject {
  Slot slot = kNoSlot;
  std::uint16_t generation = 0;
};

// What a vehicle says of one track. A miss is no more than this.
struct Vote : Subject {
  Standing standing{};
  bool seen = false;  // If so, it is a SeenVote.
  bool covered : 1 = false;
  bool refutes : 1 = false;
  std::uint8_t nats = 0;
};

// What a sighting says of its object. Each has a lane in a vector of weights.
enum Aspect : std::uint8_t { kPlace, kVelocity, kSize, kHeading };

// How the velocities that one sender gives an object compare with the places that it gives it.
struct Course {
  Vec2 told;                   // The velocity as given, believed or not.
  Vec2 way_claimed, way_made;  // Lately, by those velocities and by those places.
  float watched_s = 0;         // For which its places have been in keeping with one velocity, and no other.
};

struct SeenVote : Vote {
  Claim claim;            // Its velocity is derived if none was given.
  bool is_told = false;   // It came with a velocity.
  bool gainsaid = false;  // Its places disagree with that, which once may be noise.
  bool borrowed = false;  // Its sender has yet to show a velocity, so it has the track's, or none.
  bool divided = false;   // Its group is divided on the object, so it bears out none of its fields.
  Ints weights{};         // By aspect. Zero where the claim doesn't give it.
  Vec2 correction;
  Course course;
  float velocity_variance = 0;
  float unsure_s = 0;           // For which its sender has listed it with a low score.
  std::uint16_t precision = 0;  // Of the position, whether or not it agrees, in 256ths.
  std::uint16_t counts = 0;     // A bit for each of a ballot's first sixteen counts that it adds to.
};

// What independent witnesses say of whether an object is there.
struct Ballot {
  std::int16_t seen = 0;
  std::int16_t sure = 0;
  std::int16_t sized = 0;
  std::int16_t with_length = 0;  // Those of `sized` whose box has one.
  std::int16_t with_height = 0;
  std::int16_t in_parts = 0;
  std::int16_t headed = 0;
  // Those of `seen` that agree on each aspect, and that name a class of each family. It takes two to bear
  // one out, since a field that the rest leave out is one vehicle's word. A sighting agrees on the place
  // unless its match is a guess.
  std::array<std::int16_t, kHeading + 1> agreeing{};
  std::array<std::int16_t, kFamilyCount> naming{};
  std::int16_t missed = 0;
  std::int16_t covered = 0;   // Those of `missed` with a good view.
  std::int16_t refuting = 0;  // Those of `covered` that would surely have listed it by then.
  std::int32_t seen_trust = 0;
  std::int32_t missed_trust = 0;
  std::int32_t nats = 0;
  std::int32_t covered_trust = 0;
  std::int32_t precision = 0;
  // How many of `missed` reach each level of sureness, a byte for each. Taking a vote out undoes any carry.
  std::uint64_t sureness = 0;

  // Those of `missed` that reach the first level. The rest only count heads.
  int deniers() const { return static_cast<std::uint8_t>(sureness); }
  // The nats of the two surest misses together, or less if either is under the first level.
  float surest_nats() const {
    const auto levels_of = [&](std::uint64_t bits) {
      constexpr std::uint64_t kLow = 0x7F7F7F7F7F7F7F7F;
      return std::popcount((((bits & kLow) + kLow) | bits) & ~kLow);
    };
    const auto nats_of = [](int levels) {
      return levels > 0 ? kFirstLevel + (static_cast<float>(levels) - 0.5F) * kLevelSteps : 0.0F;
    };
    return (nats_of(levels_of(sureness)) + nats_of(levels_of(sureness & ~kEachLevel))) / kStepsPerNat;
  }

  bool bears_out(Aspect aspect) const { return agreeing[aspect] >= 2; }

  // `sign` is 1 to add the vote and -1 to take it out.
  void count(const SeenVote& vote, int trust, int sign) {
    using Eight [[gnu::vector_size(16), gnu::aligned(2), gnu::may_alias]] = std::int16_t;
    for (const int half : {0, 1}) {
      const std::int16_t byte = vote.counts >> 8 * half & UINT8_MAX;
      const Eight counted = (byte & Eight{1, 2, 4, 8, 16, 32, 64, 128}) > 0;
      reinterpret_cast<Eight*>(this)[half] += sign > 0 ? -counted : counted;
    }
    seen_trust += sign * trust;
    precision += sign * vote.precision;
  }
  void count(const Vote& vote, int trust, int sign) {
    if (vote.nats == 0) return;  // It could not see so far.
    missed += sign;
    covered += sign * vote.covered;
    refuting += sign * vote.refutes;
    missed_trust += sign * trust;
    covered_trust += sign * trust * vote.covered;
    nats += sign * vote.nats;
    const int levels = std::min((vote.nats - kFirstLevel + kLevelSteps) / kLevelSteps, 8);
    sureness += sign * (levels > 0 ? kEachLevel >> (64 - 8 * levels) : 0);
  }
};

// A heading's axis at twice its angle, where a half turn is none, and then its direction.
inline constexpr auto kHeadingTerms = [] {
  std::array<std::array<Vec2, 2>, kDirections.size()> terms{};
  for (std::size_t heading = 0; heading < terms.size(); ++heading)
    terms[heading] = {kDirections[2 * heading % terms.size()], kDirections[heading]};
  return terms;
}();

inline Floats terms_of(Heading heading) { return std::bit_cast<Floats>(kHeadingTerms[heading]); }

// Classes that a detector may mix up are of one sort.
enum Sort : std::uint8_t { kNoSort, kVehicles, kPeople, kSortCount };
inline constexpr auto kSorts = [] {
  std::array<Sort, kObjectClassCount> sorts{};
  for (std::size_t kind = raw(ObjectClass::kUnknown) + 1; kind < kObjectClassCount; ++kind)
    sorts[kind] = is_small(kFamilies[kind]) ? kPeople : kVehicles;
  return sorts;
}();

// The votes on an object's class.
struct Names {
  // A witness's vote for a class. Three that name none outvote one that does.
  static constexpr int kNamesClass = 32;
  static constexpr int kNamesNone = 12;

  std::array<std::uint16_t, kSortCount + 1> sorts{};  // The last stays zero.
  std::array<std::uint16_t, kObjectClassCount> classes{};
  std::uint16_t namers = 0;  // Reporters whose class is a detector's, and not a guess from their own size.

  void count(const Claim& claim, bool witness, int sign) {
    const int full = claim.kind == ObjectClass::kUnknown ? kNamesNone : kNamesClass;
    const int say = sign * choose(mask_if(claim.own_body), 1, witness ? full : 2);
    sorts[kSorts[raw(claim.kind)]] += say;
    classes[raw(claim.kind)] += say;
    namers += sign * !claim.own_body;
  }
  // A tie goes to `standing`.
  ObjectClass likeliest(ObjectClass standing) const {
    std::size_t best = raw(standing);
    if (2 * classes[best] >= sorts[kNoSort] + sorts[kVehicles] + sorts[kPeople]) return standing;
    for (std::size_t kind = 0; kind < kObjectClassCount; ++kind)
      best = classes[kind] > classes[best] ? kind : best;
    return static_cast<ObjectClass>(best);
  }
};

inline constexpr float kStatedSteps = 2500;
inline constexpr auto kStatedPrecisions = [] {
  std::array<std::int32_t, kStatedSigmasM.size()> precisions{};
  for (std::size_t error = 0; error < precisions.size(); ++error)
    precisions[error] = static_cast<std::int32_t>(kStatedSteps / square(kStatedSigmasM[error]));
  return precisions;
}();

struct Tally {
  static constexpr float kValueSteps = 1024;

  Ballot ballot;
  std::int16_t reporters = 0;  // Witnesses or not.
  std::int16_t seconders = 0;
  Names names;
  std::uint64_t instants = 0;         // With the places' weights. It wraps, which differences survive.
  std::int32_t stated_precision = 0;  // Of the reporters' places, by their own word.
  Ints weights{};
  // The weighted sums. Vector instructions multiply doubles, which hold such whole numbers exactly.
  Halves corrections{};
  Doubles motions{};  // Each at its own instant.
  Doubles sizes{};
  Doubles headings{};
  Ballot on_trial;

  void count_in_ballot(const auto& vote, int trust, int sign) {
    if (vote.standing == Standing::kWitness) ballot.count(vote, trust, sign);
    if (vote.standing == Standing::kOnTrial) on_trial.count(vote, trust, sign);
  }
  void count(const Vote& miss, int trust, Instant /*instant*/, int sign) {
    count_in_ballot(miss, trust, sign);
  }
  [[gnu::always_inline]] void count(const SeenVote& __restrict vote, int trust, Instant instant, int sign) {
    count_in_ballot(vote, trust, sign);
    const bool witness = vote.standing == Standing::kWitness;
    const Claim& claim = vote.claim;
    reporters += sign;
    stated_precision += sign * kStatedPrecisions[claim.stated_error];
    seconders += sign * (vote.standing == Standing::kSeconds);
    names.count(claim, witness, sign);
    const Ints shares =
        sign * ((vote.weights * (witness ? trust : 1) + ((1 << kTrustBits) - 1)) >> kTrustBits);
    const Doubles by = __builtin_convertvector(shares, Doubles);
    const auto steps = [](Floats values) { return ints_of(values * kValueSteps); };
    const Ints correction = steps(lanes_of(vote.correction));
    weights += shares;
    motions += __builtin_shufflevector(by, by, kPlace, kPlace, kVelocity, kVelocity) *
               __builtin_convertvector(steps(lanes_of(claim.position, claim.velocity)), Doubles);
    sizes += by[kSize] * __builtin_convertvector(steps(sides_of(claim.size, claim.kind)), Doubles);
    headings += by[kHeading] * __builtin_convertvector(steps(terms_of(claim.heading)), Doubles);
    corrections +=
        by[kPlace] * __builtin_convertvector(__builtin_shufflevector(correction, correction, 0, 1), Halves);
    instants += static_cast<std::uint64_t>(std::int64_t{shares[kPlace]}) * instant.time_since_epoch().count();
  }

  void retime(Duration later) { instants += static_cast<std::uint64_t>(weights[kPlace] * later.count()); }

  // The second ballot is seldom in the cache, and seldom needed.
  int seen_with_trials() const {
    return reporters == ballot.seen ? ballot.seen : ballot.seen + on_trial.seen;
  }
  // A vehicle on trial is aligned with the others on trial too.
  int seen_for(const Sender& sender) const { return sender.on_trial ? seen_with_trials() : ballot.seen; }

  // The ballot that shapes the object.
  const Ballot& shapers() const { return ballot.seen > 0 || reporters == 0 ? ballot : on_trial; }

  bool has(Aspect aspect) const { return weights[aspect] > 0; }
  // Of the mean, by aspect. It is vast where there is no weight, and the mean is then zero.
  Floats variances() const { return kWeightSteps / floats_of(greater(weights, Ints{} + 1)); }
  Floats mean_size() const { return mean(sizes, variances()[kSize]); }
  Floats mean_heading() const { return mean(headings, variances()[kHeading]); }
  // The mean place is carried on by the mean velocity, so no vehicle's own moves it.
  Floats motion_at(Instant time) const {
    const Floats variance = variances();
    const auto weight = static_cast<std::uint64_t>(weights[kPlace]);
    const auto waited = static_cast<std::int64_t>(weight * time.time_since_epoch().count() - instants);
    return carried(
        mean(motions, __builtin_shufflevector(variance, variance, kPlace, kPlace, kVelocity, kVelocity)),
        static_cast<float>(waited) * variance[kPlace] * (1e-6F / kWeightSteps));
  }

 private:
  static Floats mean(const Doubles& sums, auto variance) {
    return __builtin_convertvector(sums, Floats) * (variance * (1 / (kWeightSteps * kValueSteps)));
  }
};

}  // namespace harborline::tracker

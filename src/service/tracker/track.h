// One object that a region knows of.
#pragma once

#include "base/masks.h"
#include "base/prefetch.h"
#include "model/scene.h"
#include "tracker/packing.h"
#include "tracker/tally.h"

namespace harborline::tracker {

// Of position and of velocity, the same on each axis, as of the last sighting.
struct Covariance {
  float position = 0;
  float velocity = 0;

  // What coasting adds to the position's: (sigma_v t)^2 + (sigma_a t^2 / 2)^2.
  float growth(float after_s, float acceleration_mps2) const {
    return square(after_s) * (velocity + square(acceleration_mps2 * after_s / 2));
  }
};

// The existence Beta, in rounds of one full witness. The prior is kept apart, so that it never fades.
struct Existence {
  static constexpr float kSteps = 255 / kExistenceMemory;
  using Packed = std::array<std::uint8_t, 2>;

  float affirmed = 0;
  float denied = 0;

  float evidence() const { return affirmed + denied; }
  float mean() const { return (kExistencePrior + affirmed) / (2 * kExistencePrior + evidence()); }
  // A witness that repeats itself adds nothing, so the evidence counts only as far as so many can give it.
  float mean_by(float witnesses) const {
    const float share = std::min(kRoundsOfOneWitness * witnesses / std::max(evidence(), 1.0F), 1.0F);
    return Existence{affirmed * share, denied * share}.mean();
  }
  Packed packed() const {
    return {quantise<std::uint8_t>(affirmed, kSteps), quantise<std::uint8_t>(denied, kSteps)};
  }
  static Existence of(Packed packed) {
    return {static_cast<float>(packed[0]) / kSteps, static_cast<float>(packed[1]) / kSteps};
  }
};

// Scenes use only what a commit holds.
struct Belief {
  Existence working;
  float committed = 0.5F;
  Existence::Packed proposed{};  // Scenes use exactly what a restore would.
  // The sum of the trust of the independent witnesses behind that, in steps. Zero until it is first proposed.
  std::uint8_t witnesses = 0;
  bool is_committed = false;

  static constexpr float kWitnessSteps = 255 * kRoundsOfOneWitness / kExistenceMemory;

  void commit() {
    committed = Existence::of(proposed).mean_by(static_cast<float>(witnesses) / kWitnessSteps);
    is_committed = witnesses > 0;
  }
};

inline constexpr Instant kLongAgo{-24h};
inline constexpr float kStatedSigmaStepsPerM = 50;

// Its place and velocity are in the table's motions. The fields are in the order in which they are wanted.
struct alignas(kCacheLineBytes) Track {
  Instant seen;
  Instant seen_by_three = kLongAgo;  // Witnesses, at the end of a round.
  ObjectId id{};                     // Zero in a free slot.
  std::uint16_t generation = 0;      // Of the slot. A vote of another is on a track that has ended.
  ObjectClass kind{};
  Family family{};  // By its box, if it has no class.
  Covariance covariance;
  Size size;
  Heading heading = 0;
  bool has_heading = false;
  bool measured = false;    // Its size comes from boxes, and not from its class.
  bool denied = false;      // Witnesses missed it when its last sender fell silent. Until it is listed again.
  bool restored = false;    // From the last leader, and not seen since.
  bool named = false;       // Its class is a detector's.
  bool shared : 1 = false;  // Two vehicles have listed it at once.
  bool surplus : 1 = false;      // It is beyond its one sender's share.
  bool group : 1 = false;        // Its box holds several people.
  bool misdated : 1 = false;     // If it is restored: some leader carried it on by a clock that may be wrong.
  bool withheld : 1 = false;     // If it is restored: it may be long out of date, so scenes don't show it.
  bool inherited : 1 = false;    // The last leader knew of it.
  bool confirmable : 1 = false;  // It has had kRoundsToConfirm, under this leader and those before.
  bool unsettled : 1 = false;    // It was restored, and no two witnesses have seen it since.
  bool axis_borne_out : 1 = false;  // By two witnesses' headings, or by the way that they saw it move.
  // These two came from vehicles without weight or that have left, and go once a witness sees the object.
  bool rumoured_box : 1 = false;
  bool rumoured_axis : 1 = false;
  Sort other_sort = kSortCount;  // That no detector would take its class for, if there is one.

  std::uint8_t stated_sigma = 0;  // What its last reporters stated together, in kStatedSigmaStepsPerM.

  std::uint8_t rounds = 0;  // Since birth. It saturates, as the next does.
  std::uint8_t rounds_corroborated = 0;
  std::uint8_t rounds_id_kept = 0;  // Counts down from a sighting that came here with its id, or with none.
  std::uint8_t rounds_to_show = 0;  // Counts down from a sighting's arrival, however late.
  std::uint8_t rounds_apart = 0;    // Counts down from a report that listed it and another on its spot.
  std::uint8_t yet_to_speak = 0;  // Witnesses near it that could not have denied it yet. All, until counted.
  // The last words on it of witnesses whose votes have lapsed, or came too late.
  std::uint16_t unheard_seen = 0;
  std::uint16_t unheard_missed = 0;
  Belief belief;
  Size shown_size;  // For scenes, as of the last round, as the next three are.
  BorneOut borne_out;
  bool shown_by_several = false;        // A party of three lately saw such a thing as scenes show.
  bool rests_on_outvoted = false;       // It is missed, and no two see it but those who lost other counts.
  std::uint8_t rounds_unrefutable = 0;  // Counts down from when most saw it, or a miss of it was in doubt.
  std::uint8_t rounds_unwitnessed = 0;
  std::uint8_t rounds_unheaded = 0;  // In which three witnesses saw it, and none gave a heading.
  std::uint8_t rounds_examined = 0;  // Since two first saw it, or two missed it in a good view.
  std::uint8_t rounds_outvoted = 0;  // Counts down from when it last rested on the outvoted.
  Instant seen_by_two = kLongAgo;

  Tally tally;
  VehicleId occupant{};  // The connected vehicle that this object is, until the time below.
  VehicleId owner{};     // The one that was first, which has it back if it returns by the second time.
  Instant occupied_until = kLongAgo;
  Instant owned_until = kLongAgo;
  bool firm_size = false;      // Three witnesses, and most, bear out `shown_size`.
  ObjectClass named_lately{};  // In this round, while only one vehicle listed it.
  Size agreed_size;            // The last box that witnesses bore out, if any.
  std::uint8_t rounds_split =
      0;  // Counts up while its witnesses are in parties of under three, and then down.
  std::uint8_t rounds_backed = 0;  // Counts down from when it had a party of three.

  // A look or a scene reads the first three cache lines, and a vote six.
  static constexpr std::size_t kStandingBytes = 3 * kCacheLineBytes;
  void hint_standing() const { hint(this, kStandingBytes); }
  void hint_sums() const { hint(this, offsetof(Track, tally.on_trial)); }
  const FamilyParameters& parameters() const { return kByFamily[raw(family)]; }
  Vec2 axis() const { return kDirections[heading]; }
  int may_yet_second() const { return yet_to_speak + unheard_seen; }
  int may_yet_deny() const { return yet_to_speak + unheard_missed; }
  bool needs_dating() const { return restored && misdated; }
  // When two witnesses last saw it besides one that lists it, unless it has gone since.
  Instant seen_by_two_more() const { return std::min(seen_by_two, seen_by_three); }
  bool is_long() const { return size.length >= kLongestCarM; }
  bool is_occupied_by_another(VehicleId vehicle, Instant now) const {
    return now < occupied_until && occupant != vehicle && owner != vehicle;
  }
  float growth_by(Instant time) const {
    return covariance.growth(in_seconds(time - seen), parameters().acceleration_mps2);
  }
  float variance_at(Instant time) const { return covariance.position + growth_by(time); }

  // Witnesses that see a vehicle where the track is a person, or the reverse. They bear out neither.
  int seen_otherwise() const { return tally.names.sorts[other_sort] / Names::kNamesClass; }

  void show_for(float span_s) {
    rounds_to_show = std::max(rounds_to_show, quantise<std::uint8_t>(std::ceil(span_s / kReportS), 1));
  }

  // What it is tracked and looked for as. A sender is a road user, though its class may not be known.
  ObjectClass presumed_class() const {
    if (named | (kind != ObjectClass::kUnknown)) return kind;
    return size.length < kLongestPersonM ? ObjectClass::kPedestrian : ObjectClass::kMotorcycle;
  }

  void set_class(ObjectClass to) {
    kind = to;
    if (!measured) size = typical_size(kind);
    // With neither class nor box, it may well be a car.
    family = kind == ObjectClass::kUnknown && !measured
                 ? Family::kCar
                 : family_of(apparent_class(presumed_class(), size.length));
  }
};

static_assert(offsetof(Track, tally.names.classes) <= Track::kStandingBytes);

// `variance` is that of the two velocities, beyond one sensor's error.
inline bool move_alike(Vec2 one, Vec2 other, float variance = 0) {
  return norm_squared(one - other) < square(kLoneSpeedErrorMps) + kScaleVariances * variance;
}

// Some detectors list people who walk together as one box.
inline bool is_group(ObjectClass kind, Size size) {
  return (mask_if(kind == ObjectClass::kPedestrian) &
          mask_if(std::max(size.length, size.width) > kShortestGroupM)) != 0;
}

// Whether a place at this offset from a box's centre is within `margin_m` of it.
inline bool box_holds(Size size, Vec2 axis, Vec2 offset, float margin_m) {
  return std::abs(dot(offset, axis)) < size.length / 2 + margin_m &&
         std::abs(cross(offset, axis)) < size.width / 2 + margin_m;
}

}  // namespace harborline::tracker

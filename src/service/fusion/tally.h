// The running sums of the current votes on one object. A vote is added when its report arrives and taken out
// when the next one does, so what the others say of an object costs the same however many they are.
#pragma once

#include "fusion/view.h"

namespace harborline::fusion {

using Slot = std::uint16_t;  // A track's place in its table. Slots are reused, and ids are not.
inline constexpr Slot kNoSlot = 0xFFFF;

// A claim, tied to a track.
struct Vote {
  Claim claim;
  ObjectId object{};
  Slot slot = kNoSlot;
  std::uint8_t weight = 0;   // The witness's trust in kFullWeight, or zero for one that is no witness.
  bool unwitnessed = false;  // A sighting that too few others had looked at when it was judged.
  bool seconds = false;      // Another vehicle speaks for its group, or holds its spot.
};

inline constexpr float kFullWeight = 255;

// What independent witnesses say of whether an object is there.
struct Ballot {
  std::int16_t seen = 0;
  std::int16_t missed = 0;   // With a clear view.
  std::int16_t doubted = 0;  // With a clear or a fair view.
  std::int32_t seen_weight = 0;
  std::int32_t missed_weight = 0;
  std::int32_t doubted_weight = 0;
  std::int32_t surprise = 0;  // That all the doubters would miss a real object, in kStrengthPerNat.

  // `sign` is 1 to add the vote and -1 to take it out.
  void count(Stance stance, int weight, int strength, int sign) {
    if (affirms(stance)) {
      seen += sign;
      seen_weight += sign * weight;
      return;
    }
    doubted += sign;
    doubted_weight += sign * weight;
    surprise += sign * strength;
    if (stance != Stance::kMissed) return;
    missed += sign;
    missed_weight += sign * weight;
  }

  bool denied() const { return (missed >= 2) & (missed > seen); }
};

struct Tally {
  // A vote of no witness, or an outlier, places an object only when nothing better does.
  static constexpr double kFaintWeight = 0.25;

  Ballot ballot;
  std::int16_t reporters = 0;   // Witnesses or not.
  std::int16_t seconders = 0;   // Reporters for whom another vehicle speaks.
  std::int16_t velocities = 0;  // Reporters that measured one.
  std::array<std::int16_t, kObjectClassCount> classes{};
  std::int16_t boxes = 0;
  std::array<std::int32_t, 3> box{};  // Length, width and height, in PackedSize's steps.
  // Each sighting is a line p + v t, where t runs from the table's epoch. These are their weighted sums.
  double pull = 0;
  double x = 0;
  double y = 0;
  double vx = 0;
  double vy = 0;

  // `age_s` runs from the vote's instant to the epoch.
  void count(const Vote& vote, double age_s, int sign) {
    const Claim& claim = vote.claim;
    if (vote.weight > 0) ballot.count(claim.stance, vote.weight, claim.strength, sign);
    if (!affirms(claim.stance)) return;
    const bool shapes = vote.weight > 0 && !claim.outlier;
    const double weight = sign * claim.strength * (shapes ? vote.weight : kFaintWeight);
    pull += weight;
    x += weight * (claim.position.x + claim.velocity.x * age_s);
    y += weight * (claim.position.y + claim.velocity.y * age_s);
    vx += weight * claim.velocity.x;
    vy += weight * claim.velocity.y;
    reporters += sign;
    seconders += sign * vote.seconds;
    velocities += sign * claim.has_velocity;
    if (reporters == 0) pull = x = y = vx = vy = 0;
    if (vote.weight > 0 && claim.stance == Stance::kSaw) classes[raw(claim.kind)] += sign;
    if (shapes && claim.size.length > 0) {
      boxes += sign;
      box[0] += sign * claim.size.length;
      box[1] += sign * claim.size.width;
      box[2] += sign * claim.size.height;
    }
  }

  // These two need a reporter.
  Vec2 position_at(float since_epoch_s) const {
    const double share = 1 / pull;
    return {static_cast<float>((x + vx * since_epoch_s) * share),
            static_cast<float>((y + vy * since_epoch_s) * share)};
  }
  Vec2 velocity() const {
    const double share = 1 / pull;
    return {static_cast<float>(vx * share), static_cast<float>(vy * share)};
  }

  // Whether two witnesses say that it is a truck or a bus, or how large it is.
  bool size_is_agreed() const {
    return boxes >= 2 || classes[raw(ObjectClass::kTruck)] + classes[raw(ObjectClass::kBus)] >= 2;
  }

  // Zero if no witness gave a box.
  Size size() const {
    const float share = 1 / static_cast<float>(std::max<int>(boxes, 1));
    return {static_cast<float>(box[0]) * share / PackedSize::kLengthStepsPerM,
            static_cast<float>(box[1]) * share / PackedSize::kGirthStepsPerM,
            static_cast<float>(box[2]) * share / PackedSize::kGirthStepsPerM};
  }
};

}  // namespace harborline::fusion

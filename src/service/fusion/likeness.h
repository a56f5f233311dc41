// Whether one claim may be of one track, and at what cost. Inline, since every candidate comes through it.
#pragma once

#include "fusion/tracks.h"

namespace harborline::fusion {

// How far a sighting may lie from its track, by family. Wider gates make fewer duplicate tracks, and let a
// scene show an object farther from where it was reported.
inline constexpr std::array<float, kFamilyCount> kGateM{1.5F, 1.6F, 2.1F, 2.5F};
// The gate between classes that no detector confuses: only a track on the very spot is the same object.
inline constexpr float kUnlikeGateM = 1.0F;
// Unless its length is within this share of the track's.
inline constexpr float kSameBoxShare = 0.3F;
// Two vehicles that claim spots this close claim the same one.
inline constexpr float kSameSpotM = 1.2F;
// A new track with no velocity may have moved this far beyond the gate.
inline constexpr float kUnknownMotionM = 1.2F;

// Costs are in square metres, and add to the squared distance.
inline constexpr float kOtherFamilyCost = 0.6F;
inline constexpr float kUnlikeCost = 5;
inline constexpr float kCostPerSquaredMps = 0.2F;
inline constexpr float kMostVelocityCost = 2;
// By the count of witnesses that see a person's or a vehicle's track. Preferring the well-supported one lets
// duplicates die, and in a crowd robs a person whom few see.
inline constexpr std::array<std::array<float, 4>, 2> kThinSupportCost{
    {{2, 0.4F, 0.1F, 0}, {4, 0.8F, 0.2F, 0}}};

// A report doesn't name its sender's class, so any that could carry a sensor will do.
inline bool alike(const Claim& claim, const Track& track) {
  if (claim.stance == Stance::kIs) return track.kind != ObjectClass::kPedestrian;
  return confusable(claim.kind, track.kind) || (!track.named && claim.kind != ObjectClass::kPedestrian);
}

// A sighting of no class goes by its box, and with none it may well be a car.
inline Family gate_family(const Claim& claim) {
  const float length_m = claim.size.value().length;
  return claim.kind == ObjectClass::kUnknown && length_m == 0
             ? Family::kCar
             : family_of(apparent_class(claim.kind, length_m));
}

inline bool trespasses(const Claim& claim, const Track& track, VehicleId vehicle, Instant now) {
  return claim.stance == Stance::kIs && track.occupied(now) && track.occupant != vehicle;
}

inline float gate_m(const Claim& claim, const Track& track, VehicleId vehicle, Instant now) {
  if (trespasses(claim, track, vehicle, now)) return kSameSpotM;
  if (!alike(claim, track)) {
    const bool same_box =
        std::abs(claim.size.value().length - track.size.length) < kSameBoxShare * track.size.length;
    if (!same_box) return kUnlikeGateM;
  }
  const Family family = gate_family(claim);
  const float gate = kGateM[raw(family)];
  const bool unknown_motion =
      !claim.has_velocity && track.strides < 2 && track.tally.velocities == 0 && !is_small(family);
  return unknown_motion ? gate + kUnknownMotionM : gate;
}

inline float mismatch_cost(const Claim& claim, const Track& track, Vec2 velocity) {
  float cost = kThinSupportCost[!is_small(family_of(claim.kind))][std::min<int>(track.tally.ballot.seen, 3)];
  if (family_of(claim.kind) != family_of(track.kind)) {
    cost += alike(claim, track) ? kOtherFamilyCost : kUnlikeCost;
  }
  if (claim.has_velocity) {
    cost += std::min(norm_squared(claim.velocity - velocity) * kCostPerSquaredMps, kMostVelocityCost);
  }
  return cost;
}

}  // namespace harborline::fusion

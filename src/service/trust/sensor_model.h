// How honest sensors err. The defaults describe a production tracker, and `harborline calibrate` fits others.
#pragma once

#include "fusion/family.h"

namespace harborline::trust {

inline constexpr std::uint32_t kSensorModelFormat = 1;

// The longest limit that still catches a lie within the promised 3 s.
inline constexpr float kTimelyLimitS = 2.8F;

// A "limit" is the length of run that honest sensors almost never reach, and so the run that convicts.
// Longer limits mean fewer false flags and slower catches.
struct FamilyModel {
  std::array<float, fusion::kBandCount> miss_rate{};  // Of looks in clear view, by range band.
  std::array<float, fusion::kBandCount> miss_limit_s{};
  float ghost_limit_s = 0;

  bool operator==(const FamilyModel&) const = default;
  void fields(auto& io) { io(miss_rate, miss_limit_s, ghost_limit_s); }
};

struct SensorModel {
  std::uint32_t format = kSensorModelFormat;
  std::array<FamilyModel, fusion::kFamilyCount> families{{
      {{0.04F, 0.04F, 0.06F, 0.2F}, {2.75F, 2.75F, 9, 20}, 2.4F},  // Pedestrians.
      {{0.04F, 0.04F, 0.06F, 0.2F}, {6, 6, 9, 20}, 2.6F},          // Two-wheelers.
      {{0.02F, 0.02F, 0.02F, 0.03F}, {2.7F, 2.7F, 9, 10}, 2.8F},   // Cars.
      {{0.02F, 0.02F, 0.02F, 0.03F}, {2, 2, 2.1F, 2.1F}, 2.8F},    // Trucks and buses.
  }};
  float position_sigma_m = 0.33F;  // On each axis, between an aligned detection and its reference.
  float size_sigma = 0.075F;       // Of a reported length, as a share of the reference's.
  float moved_limit_s = 1.8F;
  float mislabel_limit_s = 2.5F;    // For a wrong size or class.
  float ghost_recurrence = 0.002F;  // The chance that a ghost, once gone, comes back at the same place.

  const FamilyModel& of(fusion::Family family) const { return families[raw(family)]; }

  bool operator==(const SensorModel&) const = default;
  void fields(auto& io) {
    io(format, families, position_sigma_m, size_sigma, moved_limit_s, mislabel_limit_s, ghost_recurrence);
  }
};

}  // namespace harborline::trust

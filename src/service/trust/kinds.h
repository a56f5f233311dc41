// The kinds of object and of lie that the judge tells apart.
#pragma once

#include "model/records.h"

namespace harborline::trust {

// Classes that honest detectors mix up freely share a family.
enum class Family : std::uint8_t { kPedestrian, kTwoWheeler, kCar, kLarge, kLast = kLarge };
inline constexpr std::size_t kFamilyCount = raw(Family::kLast) + 1;
inline constexpr std::array<std::string_view, kFamilyCount> kFamilyNames{"pedestrian", "two_wheeler", "car",
                                                                         "large"};

template <class T>
using ByFamily = std::array<T, kFamilyCount>;

// An object of unknown class goes by its length. A short one is clutter, which no make is bound to list.
constexpr std::optional<Family> family_of(ObjectClass kind, float length_m) {
  constexpr float kShortestCarM = 2.7F;
  constexpr float kLongestCarM = 7;
  switch (kind) {
    case ObjectClass::kPedestrian:
      return Family::kPedestrian;
    case ObjectClass::kCyclist:
    case ObjectClass::kMotorcycle:
      return Family::kTwoWheeler;
    case ObjectClass::kCar:
      return Family::kCar;
    case ObjectClass::kTruck:
    case ObjectClass::kBus:
      return Family::kLarge;
    case ObjectClass::kUnknown:
      break;
  }
  if (length_m < kShortestCarM) return std::nullopt;
  return length_m < kLongestCarM ? Family::kCar : Family::kLarge;
}

constexpr bool is_small(Family family) { return family <= Family::kTwoWheeler; }

// These numbers are stored.
enum class Lie : std::uint8_t {
  kHidden,
  kPhantom,
  kMoved,
  kResized,
  kReclassified,
  kVelocity,
  kTurned,
  kLast = kTurned
};
inline constexpr std::size_t kLieCount = raw(Lie::kLast) + 1;
inline constexpr std::array<std::string_view, kLieCount> kLieNames{
    "hidden", "phantom", "moved", "resized", "reclassified", "velocity", "turned"};

constexpr FlagKind flag_kind_of(Lie lie) {
  return lie == Lie::kHidden    ? FlagKind::kHidden
         : lie == Lie::kPhantom ? FlagKind::kPhantom
                                : FlagKind::kAltered;
}

}  // namespace harborline::trust

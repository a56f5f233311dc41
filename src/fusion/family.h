// The coarse kinds of object and of range by which sensors' errors are told apart.
#pragma once

#include <array>

#include "base/ids.h"
#include "model/object_class.h"

namespace harborline::fusion {

// Classes that honest detectors mix up freely share a family.
enum class Family : std::uint8_t { kPedestrian, kTwoWheeler, kCar, kLarge, kLast = kLarge };
inline constexpr std::size_t kFamilyCount = raw(Family::kLast) + 1;

// An object of unknown class is taken to be as hard to see as a pedestrian.
constexpr Family family_of(ObjectClass kind) {
  constexpr std::array<Family, kObjectClassCount> kFamilies{
      Family::kPedestrian, Family::kCar,        Family::kLarge,     Family::kLarge,
      Family::kTwoWheeler, Family::kTwoWheeler, Family::kPedestrian};
  return kFamilies[raw(kind)];
}

constexpr bool is_small(Family family) { return family <= Family::kTwoWheeler; }

// Whether two detectors could well give these two names to one object.
constexpr bool confusable(ObjectClass a, ObjectClass b) {
  return a == ObjectClass::kUnknown || b == ObjectClass::kUnknown ||
         is_small(family_of(a)) == is_small(family_of(b));
}

// The far edges of the range bands. Nobody answers for what lies beyond the last.
inline constexpr std::array<float, 4> kBandEdgesM{15, 27, 42, 53};
inline constexpr std::size_t kBandCount = kBandEdgesM.size();

constexpr std::uint8_t band_of(float range_m) {
  return (range_m > kBandEdgesM[0]) + (range_m > kBandEdgesM[1]) + (range_m > kBandEdgesM[2]);
}

}  // namespace harborline::fusion

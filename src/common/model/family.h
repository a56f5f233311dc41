// The coarse kinds of object by which sensors' errors are told apart.
#pragma once

#include <array>

#include "base/ids.h"
#include "model/object_class.h"

namespace harborline {

// Classes that honest detectors mix up freely share a family.
enum class Family : std::uint8_t { kPedestrian, kTwoWheeler, kCar, kLarge, kLast = kLarge };
inline constexpr std::size_t kFamilyCount = raw(Family::kLast) + 1;

// By class. An object of unknown class is taken to be as hard to see as a pedestrian.
inline constexpr std::array<Family, kObjectClassCount> kFamilies{
    Family::kPedestrian, Family::kCar,        Family::kLarge,     Family::kLarge,
    Family::kTwoWheeler, Family::kTwoWheeler, Family::kPedestrian};

constexpr Family family_of(ObjectClass kind) { return kFamilies[raw(kind)]; }

constexpr float kShortestCarM = 2.7F;
constexpr float kLongestCarM = 7;

// The class, or where none is given, what a box of this length would be.
constexpr ObjectClass apparent_class(ObjectClass kind, float length_m) {
  if (kind != ObjectClass::kUnknown || length_m < kShortestCarM) return kind;
  return length_m < kLongestCarM ? ObjectClass::kCar : ObjectClass::kTruck;
}

constexpr bool is_small(Family family) { return family <= Family::kTwoWheeler; }

// For each class, a bit for each class that a detector could well give to the same object.
inline constexpr auto kConfusable = [] {
  std::array<std::uint8_t, kObjectClassCount> classes{};
  for (std::size_t a = 0; a < kObjectClassCount; ++a) {
    for (std::size_t b = 0; b < kObjectClassCount; ++b) {
      const bool unknown = a == raw(ObjectClass::kUnknown) || b == raw(ObjectClass::kUnknown);
      classes[a] |= (unknown || is_small(kFamilies[a]) == is_small(kFamilies[b])) << b;
    }
  }
  return classes;
}();

constexpr bool confusable(ObjectClass a, ObjectClass b) { return (kConfusable[raw(a)] >> raw(b) & 1) != 0; }

}  // namespace harborline

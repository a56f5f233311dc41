#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/geometry.h"

namespace harborline {

enum class ObjectClass : std::uint8_t {
  kUnknown,
  kCar,
  kTruck,
  kBus,
  kMotorcycle,
  kCyclist,
  kPedestrian,
  kLast = kPedestrian,
};
inline constexpr std::size_t kObjectClassCount = static_cast<std::size_t>(ObjectClass::kLast) + 1;

std::string_view name_of(ObjectClass kind);

// Ignores letter case.
std::optional<ObjectClass> parse_object_class(std::string_view name);

inline constexpr std::array<Size, kObjectClassCount> kTypicalSizes{{
    {1.0F, 1.0F, 1.0F},    // Unknown
    {4.5F, 1.8F, 1.5F},    // Car
    {10.0F, 2.5F, 3.5F},   // Truck
    {12.0F, 2.55F, 3.2F},  // Bus
    {2.1F, 0.8F, 1.5F},    // Motorcycle
    {1.8F, 0.6F, 1.7F},    // Cyclist
    {0.6F, 0.6F, 1.7F},    // Pedestrian
}};

constexpr Size typical_size(ObjectClass kind) { return kTypicalSizes[static_cast<std::size_t>(kind)]; }

// Fills each dimension that was not given.
constexpr Size size_or_typical(Size given, ObjectClass kind) {
  const Size typical = typical_size(kind);
  return {given.length > 0 ? given.length : typical.length, given.width > 0 ? given.width : typical.width,
          given.height > 0 ? given.height : typical.height};
}

}  // namespace harborline

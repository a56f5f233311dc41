#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

namespace harborline {

enum class VehicleId : std::uint64_t {};  // A hash of the enrolled name. Enrolment refuses a collision.
enum class GroupId : std::uint64_t {};    // Vehicles of one group are not independent witnesses.
enum class MakeId : std::uint64_t {};     // A kind of sensor, whose honest errors have a model of their own.
enum class SegmentId : std::uint32_t {};  // An index into the city's segments.
enum class RegionId : std::uint16_t {};   // An index into the city's regions.
enum class NodeId : std::uint16_t {};     // Never reused within a cluster.
enum class ObjectId : std::uint32_t {};   // A track's number within its region.
enum class Epoch : std::uint32_t {};      // Rises with each change of a region's leader.
enum class FrameNumber : std::uint64_t {};

inline constexpr RegionId kNoRegion{0xFFFF};
inline constexpr MakeId kDefaultMake{};

template <class Id>
requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

// As operators see it: r0, r1 and so on.
std::string region_name(RegionId region);

VehicleId vehicle_id(std::string_view name);

// A vehicle enrolled with no group is alone in one.
GroupId group_id(std::string_view group, std::string_view vehicle);

// No name is the default make.
MakeId make_id(std::string_view make);

}  // namespace harborline

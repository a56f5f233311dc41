// What the service says back. Positions, velocities and headings are on the city's plane.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "model/object_class.h"
#include "model/scene_ground.h"

namespace harborline {

enum class Status : std::uint8_t { kUnverified, kVerified, kRefuted, kLast = kRefuted };

constexpr std::string_view name_of(Status status) {
  return status == Status::kVerified ? "verified" : status == Status::kRefuted ? "refuted" : "unverified";
}

// Whether a field is measured, and not a guess: two or more independent witnesses give what the scene shows,
// and they are most of those that give it. Only a verified object has any.
struct BorneOut {
  bool kind : 1 = false;
  bool size : 1 = false;
  bool heading : 1 = false;  // Up to a half turn, since detectors flip boxes end for end.
  bool velocity : 1 = false;

  static constexpr std::array<std::string_view, 4> kNames{"class", "size", "heading", "velocity"};

  // From the low bit, in the order of the names.
  constexpr std::uint8_t bits() const { return kind | size << 1 | heading << 2 | velocity << 3; }
  static constexpr BorneOut of(unsigned bits) {
    return {(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, (bits & 8) != 0};
  }
  bool operator==(const BorneOut&) const = default;
};

struct SceneObject {
  ObjectId id{};
  ObjectClass kind = ObjectClass::kUnknown;
  Status status = Status::kUnverified;
  std::uint8_t witnesses = 0;  // Saturates at 255.
  Vec2 position;
  Vec2 velocity;
  float heading_deg = 0;
  Size size;
  float existence = 0.5F;
  float age_s = 0;     // Since a vehicle last saw it.
  float sigma_m = 0;   // Of the position, on each axis. Zero where a client did not ask for it.
  BorneOut borne_out;  // None where a client did not ask for it. It travels apart from fields().

  void fields(auto& io) {
    io(id, kind, status, witnesses, position, velocity, heading_deg, size, existence, age_s, sigma_m);
  }
};

// A scene that would have more keeps the best witnessed, and is marked truncated.
inline constexpr std::size_t kMaxSceneObjects = 6000;

// One frame of one segment, as vehicles get it.
struct Scene {
  SegmentId segment{};
  FrameNumber frame{};
  WallTime time;                      // The instant that the positions describe.
  bool degraded = false;              // Made without trust.
  bool truncated = false;             // Overload or a fault may have left objects out.
  std::vector<SceneObject> objects;   // In rising order of id.
  std::optional<SceneGround> ground;  // Only for those who ask. It travels apart from fields().

  void fields(auto& io) { io(segment, frame, time, degraded, truncated, objects); }
};

}  // namespace harborline

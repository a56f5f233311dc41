// What really happened, for scoring. The service never includes this. Places are on the city's plane.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "model/object_class.h"

namespace harborline {

inline constexpr Duration kTruthStep = 100ms;

// A view is clear with this share of the object visible, within the range for its class.
inline constexpr float kClearlyVisible = 0.8F;
constexpr float clear_range_m(ObjectClass kind) {
  return kind == ObjectClass::kPedestrian || kind == ObjectClass::kCyclist ? 40 : 50;
}

// A thinned sender lists what it detects at least this often.
constexpr Duration thinned_interval(ObjectClass kind) {
  return kind == ObjectClass::kPedestrian || kind == ObjectClass::kCyclist ? 500ms : 1000ms;
}

struct TrueObject {
  std::uint32_t id = 0;
  ObjectClass kind = ObjectClass::kUnknown;
  Vec2 position;  // The centre of its box.
  Vec2 velocity;
  float heading_deg = 0;
  Size size;
  std::optional<VehicleId> vehicle;   // Set if it is a connected vehicle.
  std::uint32_t seen_clearly_by = 0;  // Independent honest vehicles, other than itself.
};

struct TrueVehicle {
  std::string name;
  std::string group;  // Empty when the vehicle is alone in its group.
  bool liar = false;  // It is cast to lie at some time in the run, though it may never find a target.
  bool thinned = false;
};

enum class LieKind : std::uint8_t {
  kHidden,
  kPhantom,
  kMoved,
  kResized,
  kReclassified,
  kOwnPosition,
  kVelocity,
  kLast = kVelocity,
};

inline constexpr std::array<std::string_view, static_cast<std::size_t>(LieKind::kLast) + 1> kLieKindNames{
    "hidden", "phantom", "moved", "resized", "reclassified", "own_position", "velocity"};

constexpr std::string_view name_of(LieKind kind) { return kLieKindNames.at(static_cast<std::size_t>(kind)); }

// One step of a lie. A vehicle tells one lie in a run, so the liar names it. It is listed in every step from
// its first report to its last, pauses included.
struct Lie {
  VehicleId liar{};
  LieKind kind{};
  std::string script;                   // The scenario's name for this sort of liar, to group results by.
  ObjectClass target{};                 // The true class, or the phantom's.
  std::optional<std::uint32_t> object;  // The true object. A phantom has none.
  Vec2 place;                           // Where that object is, or where the phantom is said to be.
  bool active = false;                  // This step's report carries the lie.
  // Two independent honest vehicles see the place clearly, and the liar still has it in reach: for hiding,
  // it sees it clearly too. The time to catch runs while this holds, whether or not the lie is active.
  bool witnessed = false;
};

// The world at `time`. Its lies are those of the reports measured in the kTruthStep that follows.
struct TruthFrame {
  WallTime time;
  std::vector<TrueVehicle> joined;  // Each vehicle once, no later than its first report.
  std::vector<VehicleId> hot;       // The vehicles now at a hot spot, whose latency is counted apart.
  std::vector<Lie> lies;
  std::optional<std::vector<TrueObject>> objects;  // Left out of the light form.
};

}  // namespace harborline

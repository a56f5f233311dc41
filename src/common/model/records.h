// The records of the operator feed and the log.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "model/scene.h"

namespace harborline {

// A vehicle with less trust than this is down-weighted, and is no witness.
inline constexpr float kDownWeightedBelow = 0.5F;

// One committed state of a dossier. One version has one trust and one count of flags, city-wide.
struct Stamp {
  std::uint64_t version = 0;
  float trust = 0;
  std::uint32_t flags = 0;

  bool down_weighted() const { return trust < kDownWeightedBelow; }
  bool operator==(const Stamp&) const = default;
  void fields(auto& io) { io(version, trust, flags); }
};

// A vehicle whose report went into a frame.
struct Contributor {
  VehicleId vehicle{};
  std::optional<Stamp> stamp;  // Empty is null trust: the report had no weight.
  Vec2 position;               // As it claims.

  void fields(auto& io) { io(vehicle, stamp, position); }
};

struct SceneRecord {
  Scene scene;
  bool stale = false;
  std::vector<Contributor> vehicles;

  void fields(auto& io) { io(scene, stale, vehicles); }
};

enum class FlagKind : std::uint8_t { kHidden, kPhantom, kAltered, kLast = kAltered };

constexpr std::string_view name_of(FlagKind kind) {
  return kind == FlagKind::kHidden ? "hidden" : kind == FlagKind::kPhantom ? "phantom" : "altered";
}

struct FlagRecord {
  VehicleId vehicle{};
  // Counts the vehicle's flags from 1, cleared ones too. The id is "<name>-<serial>".
  std::uint32_t serial = 0;
  WallTime time;
  FlagKind kind{};
  ObjectClass object{};
  Vec2 position;
  std::vector<VehicleId> witnessed_by;

  void fields(auto& io) { io(vehicle, serial, time, kind, object, position, witnessed_by); }
};

// One second of one region.
struct LoadRecord {
  RegionId region{};
  WallTime time;
  std::uint32_t pairs = 0;  // Vehicle-object pairs in view.
  std::uint32_t sums = 0;   // Cumulative sums above zero.
  std::uint32_t second_tier = 0;
  std::uint32_t refused = 0;
  std::uint32_t reports = 0;
  std::uint32_t vehicles = 0;  // Dossiers held.
  Duration slowest_answer{};   // From a report's arrival to its frame.

  void fields(auto& io) {
    io(region, time, pairs, sums, second_tier, refused, reports, vehicles, slowest_answer);
  }
};

// What became of one report, as the vehicle saw it.
struct DeliveryRecord {
  VehicleId vehicle{};
  WallTime time;                    // The report's own.
  std::optional<Duration> latency;  // Empty if no scene came, and then the rest mean nothing.
  SegmentId segment{};
  FrameNumber frame{};
  std::uint32_t digest = 0;  // Of the scene's content, to show that one number names one scene.
  bool stale = false;
  bool degraded = false;
  Duration delay{};  // From `time` until the report was due to leave, when its latency began.

  bool is_fresh() const { return latency && !stale && !degraded; }
  void fields(auto& io) { io(vehicle, time, latency, segment, frame, digest, stale, degraded, delay); }
};

using Record = std::variant<SceneRecord, FlagRecord, LoadRecord, DeliveryRecord>;

}  // namespace harborline

// The records of the operator feed and the log.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <variant>

#include "base/contains.h"
#include "model/cause.h"
#include "model/scene.h"

namespace harborline {

// A vehicle with less trust than this is down-weighted, and is no witness.
inline constexpr float kDownWeightedBelow = 0.5F;

// One committed state of a dossier. One version has one trust and one count of flags, city-wide.
struct Stamp {
  std::uint64_t version = 0;
  float trust = 0;
  std::uint32_t flags = 0;  // Those that are neither cleared nor worked off.
  bool held = false;        // One of them waits for an operator.

  // Its trust is low only because its dossier may be old. It is a witness among those that are on trial, and
  // scenes show no stamp for it, so this is not among the packed fields.
  bool on_probation = false;

  bool down_weighted() const { return trust < kDownWeightedBelow; }
  // What its votes count for, with those whose witness it is.
  float say() const { return on_probation ? kDownWeightedBelow : down_weighted() ? 0 : trust; }
  bool operator==(const Stamp&) const = default;
  void fields(auto& io) { io(version, trust, flags, held); }
};

// A vehicle whose report went into a frame.
struct Contributor {
  VehicleId vehicle{};
  std::optional<Stamp> stamp;  // Empty is null trust: the report had no weight.
  Vec2 position;               // As it claims.
  Cause withheld{};            // Why it has no stamp. It is sent and stored apart, by withheld_in().

  // Nothing if it has weight.
  std::optional<Cause> cause() const {
    if (!stamp) return withheld;
    if (!stamp->down_weighted()) return std::nullopt;
    return stamp->flags > 0 ? Cause::kFlagged : Cause::kPoorRecord;
  }
  void fields(auto& io) { io(vehicle, stamp, position); }
};

// A byte for each that has no stamp.
inline std::string withheld_in(std::span<const Contributor> vehicles) {
  std::string causes;
  for (const Contributor& contributor : vehicles) {
    if (!contributor.stamp) causes.push_back(static_cast<char>(contributor.withheld));
  }
  return causes;
}

// Takes as many of those bytes as it needs, or as there are.
inline void take_withheld(std::string_view& causes, std::span<Contributor> vehicles) {
  for (Contributor& contributor : vehicles) {
    if (contributor.stamp || causes.empty()) continue;
    contributor.withheld = cause_numbered(static_cast<std::uint8_t>(causes.front()));
    causes.remove_prefix(1);
  }
}

struct SceneRecord {
  Scene scene;
  bool stale = false;
  std::vector<Contributor> vehicles;
  // Counts the segment's scenes for the feed in this epoch, read or not, so that a loss shows. Logs omit it.
  std::uint32_t serial = 0;

  void fields(auto& io) { io(scene, stale, vehicles); }
};

enum class FlagKind : std::uint8_t { kHidden, kPhantom, kAltered, kLast = kAltered };

constexpr std::string_view name_of(FlagKind kind) {
  return kind == FlagKind::kHidden ? "hidden" : kind == FlagKind::kPhantom ? "phantom" : "altered";
}

// Why a flag waits for an operator, and is not worked off by good driving.
enum class HoldCause : std::uint8_t {
  kNone,
  kDuration,     // The lie adds up to too many witnessed seconds.
  kInterrupted,  // A fault cut its episode short, so its length is not known.
  kHistory,      // The vehicle's flags are unlike an honest vehicle's of its make.
  kOperator,
  kOldSetting,  // The setting, in a migrated store. An operator may have held the flag too.
  kUpgrade,     // It was stored by a version that held every flag.
  kSetting,     // The cluster holds every flag, for as long as it is set to.
  kLast = kSetting,
};

constexpr std::string_view name_of(HoldCause cause) {
  constexpr std::array kNames{"none",     "duration", "interrupted", "history",
                              "operator", "setting",  "upgrade",     "setting"};
  return kNames[raw(cause)];
}

// Taken from the time at which a flag was raised. One from a migrated store may have none.
enum class FlagTag : std::uint32_t { kNone };

inline FlagTag tag_at(WallTime raised) {
  return static_cast<FlagTag>(static_cast<std::uint64_t>(raised.time_since_epoch() / 1us) % UINT32_MAX + 1);
}

// One of a vehicle's flags. A dossier that has gone back gives a serial again, but with another mark.
struct FlagKey {
  std::uint32_t serial = 0;
  FlagTag tag{};

  auto operator<=>(const FlagKey&) const = default;
  void fields(auto& io) { io(serial, tag); }
};

// A flag as it was raised. What happened to it later is in FlagEvents.
struct FlagRecord {
  VehicleId vehicle{};
  // Counts the vehicle's flags from 1, cleared ones too. The id is "<name>-<serial>".
  std::uint32_t serial = 0;
  WallTime time;
  FlagKind kind{};
  ObjectClass object{};
  Vec2 position;
  std::vector<VehicleId> witnessed_by;
  HoldCause hold = HoldCause::kNone;
  MakeId make = kDefaultMake;
  GroupId group{};      // Zero if not known.
  std::string segment;  // Its name on the map of that time. Empty if not known.
  FlagTag tag{};

  FlagKey key() const { return {serial, tag}; }
  bool held() const { return hold != HoldCause::kNone; }
  void fields(auto& io) {
    io(vehicle, serial, time, kind, object, position, witnessed_by, hold, make, group, segment, tag);
  }
};

// Confirming says that the lie was real, and holds the flag too.
enum class FlagEventKind : std::uint8_t { kCleared, kWorkedOff, kHeld, kConfirmed, kLast = kConfirmed };

constexpr std::string_view name_of(FlagEventKind kind) {
  constexpr std::array kNames{"cleared", "worked_off", "held", "confirmed"};
  return kNames[raw(kind)];
}

// What an operator or a rule did to a vehicle's open flags, whose serials are from `first_serial` to
// `serial`.
struct FlagEvent {
  VehicleId vehicle{};
  std::uint32_t serial = 0;
  WallTime time;
  std::string by;  // The operator. Empty for a rule.
  std::string reason;
  FlagEventKind kind = FlagEventKind::kCleared;
  HoldCause hold = HoldCause::kNone;  // For kHeld and kConfirmed.
  std::uint32_t first_serial = 1;
  std::vector<FlagKey> flags;  // Those that it took. If it names none, it took those that have no mark.

  bool covers(FlagKey flag) const {
    if (!flags.empty()) return contains(flags, flag);
    return flag.tag == FlagTag::kNone && first_serial <= flag.serial && flag.serial <= serial;
  }
  bool closes() const { return kind == FlagEventKind::kCleared || kind == FlagEventKind::kWorkedOff; }
  bool operator==(const FlagEvent&) const = default;
  void fields(auto& io) { io(vehicle, serial, time, by, reason, kind, hold, first_serial, flags); }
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

using Record = std::variant<SceneRecord, FlagRecord, LoadRecord, DeliveryRecord, FlagEvent>;

}  // namespace harborline

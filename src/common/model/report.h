// What a vehicle says, and who it is. Headings and axes here are relative to true north.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "model/ground.h"
#include "model/object_class.h"

namespace harborline {

// Between a vehicle's reports, as the sensor model counts them. A vehicle may send at another rate.
inline constexpr float kReportS = 0.1F;

// What ETSI's messages give for a heading or a speed that the sender doesn't know.
inline constexpr float kUnknownHeadingDeg = 3601;
inline constexpr float kUnknownSpeedMps = 16383;

// Any number outside the circle means that the heading is unknown.
constexpr bool is_heading(float degrees) { return degrees >= -360 && degrees <= 360; }

struct Detection {
  std::optional<std::uint32_t> id;  // The sender's own track number: a hint.
  ObjectClass kind = ObjectClass::kUnknown;
  Vec2 offset;  // From the vehicle's reported position.
  std::optional<Vec2> velocity;
  std::optional<float> heading_deg;
  Size size;
  float sigma_m = 0.5F;
  float confidence = 1;

  void fields(auto& io) { io(id, kind, offset, velocity, heading_deg, size, sigma_m, confidence); }
};

struct Report {
  WallTime measured;  // By the vehicle's clock.
  LatLon position;
  float heading_deg = 0;  // Or kUnknownHeadingDeg.
  float speed_mps = 0;    // Or kUnknownSpeedMps.
  float sigma_m = 0.5F;
  Size size;
  float range_m = 80;
  float fov_deg = 360;
  std::vector<Detection> objects;
  // A gateway's word that it may have lost the reports just before this one, or a part of it. A sender's own
  // counts for nothing.
  bool follows_loss = false;
  // Likewise, that `range_m` and `fov_deg` are only a part of the ground that the sender has declared. What
  // it lists elsewhere then shows no wider sector. It travels in a request's head, and is not stored.
  bool sector_is_partial = false;
  // Likewise, that it has left objects out, here. Its segment's scenes are then marked truncated.
  bool is_cut_short = false;
  Ground ground;  // All of it, if its sector is partial.
  // What the sender itself is, if it says. The C++ library's `submit` takes it beside the report.
  ObjectClass kind = ObjectClass::kUnknown;

  std::optional<float> heading() const {
    return is_heading(heading_deg) ? std::optional(heading_deg) : std::nullopt;
  }
  std::optional<float> speed() const {
    return speed_mps == kUnknownSpeedMps ? std::nullopt : std::optional(speed_mps);
  }
  void fields(auto& io) {
    io(measured, position, heading_deg, speed_mps, sigma_m, size, range_m, fov_deg, objects, follows_loss);
  }
};

// Limits on a report, set well above what road vehicles bring.
inline constexpr std::size_t kMaxDetections = 255;
inline constexpr float kMaxOffsetM = 600;
inline constexpr float kMaxSpeedMps = 150;
inline constexpr float kMaxDimensionM = 1500;  // A train, or a ship, as far as any sensor sees it.

// Why no report may say this, or nothing if it is well formed and within the limits.
std::optional<std::string_view> fault_in(const Report& report);

// What enrolment certifies of a vehicle's sensors. A report's own claims are clamped to it.
struct SensorProfile {
  float min_range_m = 0;  // The vehicle answers for this range and field of view, whatever it claims.
  float min_fov_deg = 0;
  float min_sigma_m = 0.1F;
  float max_sigma_m = 1.0F;
  float min_confidence = 0.5F;

  bool operator==(const SensorProfile&) const = default;
  void fields(auto& io) { io(min_range_m, min_fov_deg, min_sigma_m, max_sigma_m, min_confidence); }
};

// A roadside sensor is a witness like any other, and is no object.
enum class Station : std::uint8_t { kVehicle, kRoadside, kLast = kRoadside };

struct Identity {
  VehicleId vehicle{};
  GroupId group{};
  SensorProfile profile;
  MakeId make = kDefaultMake;
  Station station = Station::kVehicle;
  bool thinned = false;   // It lists an object only as often as ETSI's CPM rules demand.
  bool on_trial = false;  // Not certified: a node sets it from the cluster file.
  bool carried = false;   // Nor is this: the report came through a gateway.

  void fields(auto& io) { io(vehicle, group, profile, make, station, thinned, on_trial, carried); }
};

// One line of a recording.
struct RecordedReport {
  std::string vehicle;
  std::string group;  // Empty when the vehicle is alone in its group.
  WallTime arrives;
  Report report;
  std::string make;  // Empty for the default make.
  Station station = Station::kVehicle;
  bool thinned = false;
  std::optional<SensorProfile> profile;  // As enrolled, if the line gives it.
  // Whether the line gives these two, which it may leave to an enrolment.
  bool gives_station = false;
  bool gives_thinned = false;
  bool is_unbound = false;  // A gateway carried it, for no enrolled vehicle.
};

// A report of a sender that has no enrolment, named after its id.
RecordedReport unbound_report(VehicleId sender, WallTime arrives, Report report);

// Whom a replay takes the sender for. Letter case doesn't tell groups apart.
Identity identity_of(const RecordedReport& first);

}  // namespace harborline

#include "model/report.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "model/unbound.h"

namespace harborline {
namespace {

// Both are false for NaN.
bool within(double value, double limit) { return std::abs(value) <= limit; }
bool between(double value, double low, double high) { return value >= low && value <= high; }

bool is_box(Size size) {
  return between(size.length, 0, kMaxDimensionM) && between(size.width, 0, kMaxDimensionM) &&
         between(size.height, 0, kMaxDimensionM);
}

bool is_sigma(float sigma_m) { return std::isfinite(sigma_m) && sigma_m >= 0; }

std::optional<std::string_view> fault_in(const Detection& object) {
  if (!within(object.offset.x, kMaxOffsetM) || !within(object.offset.y, kMaxOffsetM)) {
    return "an object is over 600 m east or north of the vehicle";
  }
  if (object.velocity &&
      !(within(object.velocity->x, kMaxSpeedMps) && within(object.velocity->y, kMaxSpeedMps))) {
    return "an object's velocity is over 150 m/s";
  }
  if (!std::isfinite(object.heading_deg.value_or(0))) return "an object's heading is not a number";
  if (!is_box(object.size)) return "an object's size is outside 0 to 1,500 m";
  if (!is_sigma(object.sigma_m)) return "an object's sigma is negative or not a number";
  if (!between(object.confidence, 0, 1)) return "an object's confidence is outside 0 to 1";
  return std::nullopt;
}

}  // namespace

std::optional<std::string_view> fault_in(const Report& report) {
  if (report.objects.size() > kMaxDetections) return "more than 255 objects";
  if (!within(report.position.lat, 90)) return "lat is outside -90 to 90";
  if (!within(report.position.lon, 180)) return "lon is outside -180 to 180";
  if (!std::isfinite(report.heading_deg)) return "heading is not a number";
  if (!within(report.speed().value_or(0), kMaxSpeedMps)) return "speed is over 150 m/s";
  if (!is_sigma(report.sigma_m)) return "sigma is negative or not a number";
  if (!is_box(report.size)) return "the vehicle's size is outside 0 to 1,500 m";
  if (!std::isfinite(report.range_m) || report.range_m < 0) return "range is negative or not a number";
  if (!between(report.fov_deg, 0, 360)) return "fov is outside 0 to 360";
  for (const Detection& object : report.objects) {
    if (const auto fault = fault_in(object)) return fault;
  }
  return std::nullopt;
}

RecordedReport unbound_report(VehicleId sender, WallTime arrives, Report report) {
  return {.vehicle = fmt::format("unbound:{:08x}", raw(sender) & ~kUnboundIds),
          .arrives = arrives,
          .report = std::move(report),
          .is_unbound = true};
}

Identity identity_of(const RecordedReport& first) {
  if (first.is_unbound) return {unbound_id(raw(vehicle_id(first.vehicle)))};
  return {.vehicle = vehicle_id(first.vehicle),
          .group = group_id(absl::AsciiStrToLower(first.group), first.vehicle),
          .profile = first.profile.value_or(SensorProfile{}),
          .make = make_id(first.make),
          .station = first.station,
          .thinned = first.thinned};
}

}  // namespace harborline

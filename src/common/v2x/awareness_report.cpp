#include "v2x/awareness_report.h"

#include "base/compass.h"
#include "base/its_time.h"
#include "v2x/bits.h"
#include "v2x/cpm_detection.h"
#include "v2x/cpm_report.h"
#include "v2x/places.h"
#include "v2x/sdsm_report.h"

namespace harborline::v2x {
namespace {

using enum ObjectClass;

constexpr Duration kEtsiTimeWraps = 65536ms;
// For a sender that doesn't know its error: a plain satellite receiver's. Less gets such a sender accused.
constexpr float kUntoldSigmaM = 3;
// A sender that has come to a stop may give no heading. Its last one holds within this way, since it turns
// only as it goes. Less loses it to a wandering fix.
constexpr float kHeadingHoldsM = 3;
// ETSI's types whose size alone tells a car from a truck.
constexpr int kLightTruck = 7;
constexpr int kSpecialVehicle = 10;
// By ObjectClass.
constexpr std::array<int, kObjectClassCount> kEtsiTypes{0, 5, 8, 6, 4, 2, 1};

// What a message says, with its reference point for a position.
struct Told {
  Report report{.heading_deg = kUnknownHeadingDeg,
                .speed_mps = kUnknownSpeedMps,
                .sigma_m = kUntoldSigmaM,
                .range_m = 0};
  bool is_of_its_front = false;
  bool is_vulnerable = false;
  bool is_reversing = false;
};

Told told_by(const cam::Head& head, const cam::Basic& basic, WallTime arrives) {
  Told told{.is_of_its_front = true};
  Report& report = told.report;
  report.measured = nearest_date(kItsEpoch + head.time.value * 1ms, kEtsiTimeWraps, arrives);
  report.position = place_at(basic.position.lat, basic.position.lon);
  report.sigma_m = sigma_of(basic.position).value_or(kUntoldSigmaM);
  if (basic.type != kLightTruck && basic.type != kSpecialVehicle) report.kind = class_of_type(basic.type);
  return told;
}

void add_motion(cpm::Angle heading, cpm::Speed speed, Report& report) {
  if (heading.is_available()) report.heading_deg = 0.1F * static_cast<float>(heading.value);
  if (speed.is_available()) report.speed_mps = 0.01F * static_cast<float>(speed.value);
}

std::optional<Told> told_by(const cam::Message& message, WallTime arrives) {
  if (message.basic.type == cam::Basic::kRoadside ||
      std::holds_alternative<cam::Roadside>(message.high_frequency))
    return std::nullopt;
  Told told = told_by(message.head, message.basic, arrives);
  Report& report = told.report;
  if (const auto* vehicle = std::get_if<cam::Vehicle>(&message.high_frequency)) {
    add_motion(vehicle->heading, vehicle->speed, report);
    told.is_reversing = vehicle->direction == cam::Vehicle::kBackwards;
    if (vehicle->length.is_available()) report.size.length = 0.1F * static_cast<float>(vehicle->length.value);
    if (vehicle->width != cam::Vehicle{}.width) report.size.width = 0.1F * static_cast<float>(vehicle->width);
  }
  const auto* seldom = message.low_frequency ? std::get_if<0>(&*message.low_frequency) : nullptr;
  if (report.kind == kUnknown && seldom != nullptr && seldom->role == cam::LowFrequency::kPublicTransport)
    report.kind = kBus;
  return told;
}

std::optional<Told> told_by(const vam::Message& message, WallTime arrives) {
  Told told = told_by(message.head, message.basic, arrives);
  told.is_vulnerable = true;
  add_motion(message.high_frequency.heading, message.high_frequency.speed, told.report);
  if (told.report.kind == kUnknown && message.low_frequency)
    told.report.kind = class_of(message.low_frequency->profile);
  return told;
}

Told told_by_sae(const auto& message, LatLon position, WallTime arrives) {
  Told told;
  Report& report = told.report;
  report.measured = time_of(sdsm::DateTime{.millisecond = message.time}, arrives);
  report.position = position;
  // Senders that don't know it give 0 as well.
  if (message.accuracy.semi_major != 0) report.sigma_m = sigma_of(message.accuracy).value_or(kUntoldSigmaM);
  if (message.heading != bsm::Heading::kMost)
    report.heading_deg = sdsm::kHeadingStepDeg * static_cast<float>(message.heading);
  if (message.speed != sdsm::Speed::kMost)
    report.speed_mps = sdsm::kSpeedStepMps * static_cast<float>(message.speed);
  return told;
}

// Supplemental extensions begin with a bit for additions and ten for their fields. The first field is a
// class, and the second begins likewise, with nine, and has one first. Editions differ in the rest.
std::optional<int> class_code_in(const bsm::Part& part) {
  if (part.id != bsm::Part::kSupplemental) return std::nullopt;
  BitReader bits(part.value);
  const std::uint64_t first_two = bits.take(11) >> 8 & 3;
  if (first_two == 0 || (first_two == 1 && (bits.take(10) >> 8 & 1) == 0)) return std::nullopt;
  return bits.take(8);
}

std::optional<Told> told_by(const bsm::Basic& message, WallTime arrives) {
  Told told = told_by_sae(message, place_at(message.lat, message.lon), arrives);
  told.is_reversing = message.gear == bsm::Basic::kReverse;
  told.report.size = {0.01F * static_cast<float>(message.size.length),
                      0.01F * static_cast<float>(message.size.width)};
  if (!message.parts) return told;
  for (const bsm::Part& part : *message.parts) {
    if (const auto code = class_code_in(part)) told.report.kind = class_of_code(*code);
  }
  return told;
}

std::optional<Told> told_by(const bsm::Personal& message, WallTime arrives) {
  Told told = told_by_sae(message, place_at(message.position.lat, message.position.lon), arrives);
  told.is_vulnerable = true;
  told.report.kind = class_of(sdsm::RoadUser{message.type}).value_or(kUnknown);
  return told;
}

// The heading of its movement, and its speed along that.
std::pair<std::optional<float>, std::optional<float>> movement_of(const Report& report) {
  const float turn_deg = report.speed().value_or(0) < 0 ? 180 : 0;
  return {report.heading() ? std::optional(report.heading_deg + turn_deg) : std::nullopt,
          report.speed() ? std::optional(std::abs(report.speed_mps)) : std::nullopt};
}

template <class M>
M etsi_message_of(const Report& report, std::uint32_t station_id, auto motion) {
  const float length_m = size_or_typical(report.size, report.kind == kUnknown ? kCar : report.kind).length;
  const Vec2 front = report.heading() ? direction_of(report.heading_deg) * (length_m / 2) : Vec2{};
  const auto [heading_deg, speed_mps] = movement_of(report);
  if (heading_deg) motion.heading.value = in_tenths(*heading_deg);
  if (speed_mps) motion.speed.value = rounded(100 * *speed_mps, 0, 16382);
  M message{.basic = {kEtsiTypes.at(raw(report.kind)),
                      reference_at(displaced(report.position, front), report.sigma_m)},
            .high_frequency = motion};
  message.head.station = station_id;
  message.head.time = static_cast<std::uint16_t>(cpm_time_of(report.measured).value);
  return message;
}

template <class M>
M sae_message_of(const Report& report, std::uint32_t station_id) {
  M message;
  message.id = station_id;
  message.time = static_cast<int>(
      std::chrono::round<std::chrono::milliseconds>(report.measured.time_since_epoch()) % 1min / 1ms);
  message.count = static_cast<int>(report.measured.time_since_epoch() / 100ms & 127);
  message.accuracy = accuracy_of(std::max(report.sigma_m, sdsm::kAccuracyStepM));
  const auto [heading_deg, speed_mps] = movement_of(report);
  if (heading_deg) message.heading = in_sae_steps(*heading_deg);
  if (speed_mps) message.speed = rounded(*speed_mps / sdsm::kSpeedStepMps, 0, 8190);
  return message;
}

cam::Message cam_of(const Report& report, std::uint32_t station_id) {
  cam::Vehicle vehicle;
  if (report.speed())
    vehicle.direction = report.speed_mps < 0 ? cam::Vehicle::kBackwards : cam::Vehicle::kForwards;
  if (report.size.length > 0) vehicle.length = {rounded(10 * report.size.length, 1, 1022), 0};
  if (report.size.width > 0) vehicle.width = rounded(10 * report.size.width, 1, 61);
  return etsi_message_of<cam::Message>(report, station_id, vehicle);
}

bsm::Basic bsm_of(const Report& report, std::uint32_t station_id) {
  auto message = sae_message_of<bsm::Basic>(report, station_id);
  const sdsm::Position position = sae_position_of(report.position);
  message.lat = position.lat;
  message.lon = position.lon;
  if (report.speed().value_or(0) < 0) message.gear = bsm::Basic::kReverse;
  message.size = {rounded(100 * report.size.width, 0, 1023), rounded(100 * report.size.length, 0, 4095)};
  if (report.kind == kUnknown) return message;
  BitWriter supplement;
  supplement.put(1U << 9, 11);
  supplement.put(code_of(report.kind), 8);
  message.parts = {{{bsm::Part::kSupplemental, supplement.finish()}}};
  return message;
}

bsm::Personal psm_of(const Report& report, std::uint32_t station_id) {
  auto message = sae_message_of<bsm::Personal>(report, station_id);
  message.position = sae_position_of(report.position);
  if (report.kind == kPedestrian) message.type = {sdsm::RoadUser::kPedestrian};
  if (report.kind == kCyclist) message.type = {sdsm::RoadUser::kCyclist};
  return message;
}

}  // namespace

// With no heading, its centre may lie any way from its front.
void AwarenessReader::place_centre(Report& report) {
  const float half_m = size_or_typical(report.size, kind_ == kUnknown ? kCar : kind_).length / 2;
  if (report.heading()) {
    heading_deg_ = report.heading_deg;
    headed_at_ = report.position;
  } else if (heading_deg_ && norm(step_between(headed_at_, report.position)) > kHeadingHoldsM) {
    heading_deg_.reset();
  }
  if (heading_deg_) {
    report.position = displaced(report.position, direction_of(*heading_deg_) * -half_m);
  } else {
    report.sigma_m = std::sqrt(square(report.sigma_m) + square(half_m) / 2);
  }
}

std::optional<Report> AwarenessReader::report_of(const awareness::Message& message, Size enrolled,
                                                 WallTime arrives) {
  auto told = std::visit([&](const auto& one) { return told_by(one, arrives); }, message);
  if (!told) return std::nullopt;
  Report& report = told->report;
  if (report.kind != kUnknown) kind_ = report.kind;
  report.kind = kind_;
  report.size = {enrolled.length > 0 ? enrolled.length : report.size.length,
                 enrolled.width > 0 ? enrolled.width : report.size.width, enrolled.height};
  // With neither class nor length it would pass for a car.
  if (told->is_vulnerable && kind_ == kUnknown && report.size.length == 0)
    report.size.length = typical_size(kUnknown).length;
  if (report.speed().value_or(0) > kMaxSpeedMps) report.speed_mps = kUnknownSpeedMps;
  // One that stands keeps the heading that it came with, whatever gear it is in.
  if (told->is_reversing && report.speed().value_or(0) > 0) {
    report.speed_mps = -report.speed_mps;
    if (report.heading()) report.heading_deg = std::fmod(report.heading_deg + 180, 360.0F);
  }
  if (told->is_of_its_front) place_centre(report);
  return std::move(report);
}

awareness::Message awareness_of(const Report& report, Format format, std::uint32_t station_id) {
  if (format == Format::kCam) return cam_of(report, station_id);
  if (format == Format::kBsm) return bsm_of(report, station_id);
  if (format == Format::kPsm) return psm_of(report, station_id);
  Report sized = report;  // No VAM gives a size, so its reader goes by the class.
  sized.size = typical_size(report.kind);
  return etsi_message_of<vam::Message>(sized, station_id, vam::HighFrequency{});
}

}  // namespace harborline::v2x

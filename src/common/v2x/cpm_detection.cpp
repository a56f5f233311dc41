#include "v2x/cpm_detection.h"

#include "base/overloaded.h"
#include "v2x/outfit.h"

namespace harborline::v2x {
namespace {

using enum ObjectClass;

// By ETSI's TrafficParticipantType. A light truck is a van, which detectors take for a car.
constexpr std::array<ObjectClass, 15> kVehicleTypes{kUnknown, kPedestrian, kCyclist, kMotorcycle, kMotorcycle,
                                                    kCar,     kBus,        kCar,     kTruck,      kTruck,
                                                    kTruck,   kBus,        kCyclist, kUnknown,    kTruck};
constexpr std::array<ObjectClass, 5> kRoadUsers{kPedestrian, kCyclist, kMotorcycle, kUnknown, kUnknown};
constexpr float kBestQuality = 15;

ObjectClass class_of(const cpm::Classification& given) {
  const auto of_group = [](const cpm::Group& group) {
    const std::uint32_t profiles = group.profiles ? group.profiles->value : 0;
    return profiles == 0 ? kPedestrian : kRoadUsers[4 - std::bit_width(profiles)];
  };
  return std::visit(Overloaded{[](cpm::VehicleType type) { return kVehicleTypes[type]; },
                               [](const cpm::RoadUser& user) { return kRoadUsers[user.index()]; }, of_group,
                               [](cpm::OtherType) { return kUnknown; }, [](Unknown) { return kUnknown; }},
                    given.kind);
}

cpm::Classification classification_of(ObjectClass kind) {
  switch (kind) {
    case kCar:
      return {cpm::VehicleType{5}};
    case kBus:
      return {cpm::VehicleType{6}};
    case kTruck:
      return {cpm::VehicleType{8}};
    case kMotorcycle:
      return {cpm::RoadUser{cpm::Motorcyclist{{2}}}};
    case kCyclist:
      return {cpm::RoadUser{cpm::Bicyclist{{1}}}};
    case kPedestrian:
      return {cpm::RoadUser{cpm::Pedestrian{{1}}}};
    case kUnknown:
      break;
  }
  return {cpm::OtherType{0}};
}

// A figure whose confidence is unavailable ranks last.
int sureness(const cpm::Classification& given) { return given.confidence % cpm::Percent::kMost; }

float heading_of(cpm::Angle angle) { return 0.1F * static_cast<float>((4500 - angle.value) % 3600); }

std::optional<Vec2> velocity_of(const cpm::Velocity& given) {
  if (const auto* parts = std::get_if<cpm::CartesianVelocity>(&given)) {
    if (!parts->x.is_available() || !parts->y.is_available()) return std::nullopt;
    return Vec2{static_cast<float>(parts->x.value), static_cast<float>(parts->y.value)} * 0.01F;
  }
  const auto& [speed, direction, climb] = std::get<cpm::PolarVelocity>(given);
  if (speed.value == 0) return Vec2{};
  if (!speed.is_available() || !direction.is_available()) return std::nullopt;
  return direction_of(heading_of(direction)) * (0.01F * static_cast<float>(speed.value));
}

float metres(const std::optional<cpm::Dimension>& given) {
  return given && given->is_available() ? 0.1F * static_cast<float>(given->value) : 0;
}

std::optional<cpm::Dimension> dimension_of(float metres) {
  return metres > 0 ? std::optional(cpm::Dimension{rounded(10 * metres, 1, 255)}) : std::nullopt;
}

}  // namespace

ObjectClass class_of_type(int participant_type) {
  return participant_type < std::ssize(kVehicleTypes) ? kVehicleTypes[participant_type] : kUnknown;
}

ObjectClass class_of(const cpm::RoadUser& user) { return kRoadUsers[user.index()]; }

cpm::AngleValue in_tenths(float degrees) { return (rounded(10 * degrees, -7200, 7200) + 7200) % 3600; }

Detection detection_of(const cpm::Object& object) {
  const auto& [x, y, z] = object.position;
  Detection detection{.offset = Vec2{static_cast<float>(x.value), static_cast<float>(y.value)} * 0.01F,
                      .size = {metres(object.length), metres(object.width), metres(object.height)}};
  if (object.id) detection.id = *object.id;
  if (object.classes) detection.kind = class_of(*std::ranges::max_element(*object.classes, {}, sureness));
  if (object.velocity) detection.velocity = velocity_of(*object.velocity);
  if (detection.velocity)
    detection.offset += *detection.velocity * (-0.001F * static_cast<float>(object.measured));
  if (object.attitude && object.attitude->yaw.is_available())
    detection.heading_deg = heading_of(object.attitude->yaw);
  if (const int bound = std::max(x.confidence, y.confidence); bound != x.confidence.kMost)
    detection.sigma_m = 0.01F * static_cast<float>(bound) / kSigmasInInterval;
  if (object.quality) detection.confidence = static_cast<float>(*object.quality) / kBestQuality;
  return detection;
}

cpm::Object cpm_object_of(const Detection& detection) {
  const auto coordinate = [&](float metres) {
    return cpm::Coordinate{rounded(100 * metres, -131072, 131071),
                           rounded(100 * kSigmasInInterval * detection.sigma_m, 1, 4095)};
  };
  const auto component = [](float mps) { return cpm::SpeedComponent{rounded(100 * mps, -16383, 16382)}; };
  // The standard demands an id, and has 16 bits for it.
  cpm::Object object{.id = static_cast<std::uint16_t>(detection.id.value_or(0)),
                     .position = {coordinate(detection.offset.x), coordinate(detection.offset.y)},
                     .height = dimension_of(detection.size.height),
                     .width = dimension_of(detection.size.width),
                     .length = dimension_of(detection.size.length),
                     .quality = rounded(kBestQuality * detection.confidence, 0, 15),
                     .classes = {{classification_of(detection.kind)}}};
  if (detection.velocity)
    object.velocity =
        cpm::CartesianVelocity{component(detection.velocity->x), component(detection.velocity->y)};
  if (detection.heading_deg && is_heading(*detection.heading_deg))
    object.attitude = cpm::Attitude{{in_tenths(90 - *detection.heading_deg)}};
  return object;
}

}  // namespace harborline::v2x

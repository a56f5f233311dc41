#include "v2x/sdsm_report.h"

#include "v2x/bits.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

namespace chrono = std::chrono;
using enum ObjectClass;
using sdsm::kAccuracyStepM;
using sdsm::kHeadingStepDeg;
using sdsm::kSpeedStepMps;

// The 95% bound that each grade of a position stands for. The first grade is unavailable.
constexpr std::array<float, 16> kBoundsM{0, 500, 200,  100,  50,   20,    10,    5,
                                         2, 1,   0.5F, 0.2F, 0.1F, 0.05F, 0.02F, 0.01F};
constexpr int kNoHeading = decltype(sdsm::Common::heading)::kMost;
constexpr int kNoAccuracy = 255;
constexpr int kLastMillisecond = 60999;  // Of a minute with a leap second.
constexpr float kLongestCarM = 7;

void add_details(const sdsm::Vehicle& vehicle, Detection& detection) {
  if (vehicle.size) {
    detection.size.length = 0.01F * static_cast<float>(vehicle.size->length);
    detection.size.width = 0.01F * static_cast<float>(vehicle.size->width);
  }
  detection.size.height = 0.05F * static_cast<float>(vehicle.height.value_or(0));
  detection.kind = class_of_code(vehicle.kind.value_or(0));
  // With no length either, it may be a bus as well as a car.
  if (detection.kind == kUnknown && detection.size.length > 0)
    detection.kind = detection.size.length > kLongestCarM ? kTruck : kCar;
}

void add_details(const sdsm::RoadUser& user, Detection& detection) {
  detection.kind = class_of(user).value_or(detection.kind);
}

void add_details(const sdsm::Obstacle& obstacle, Detection& detection) {
  const auto metres = [](int steps) { return 0.1F * static_cast<float>(steps); };
  detection.size = {metres(obstacle.size.length), metres(obstacle.size.width),
                    metres(obstacle.size.height.value_or(0))};
}

Detection detection_of(const sdsm::Object& object) {
  const sdsm::Common& common = object.common;
  Detection detection{
      .id = common.id,
      .kind = common.type.value == sdsm::Common::kRoadUser ? kPedestrian : kUnknown,
      .offset =
          Vec2{static_cast<float>(common.position.east), static_cast<float>(common.position.north)} * 0.1F};
  if (common.heading != kNoHeading)
    detection.heading_deg = kHeadingStepDeg * static_cast<float>(common.heading);
  if (common.speed == 0 || (common.speed != sdsm::Speed::kMost && detection.heading_deg)) {
    detection.velocity =
        direction_of(detection.heading_deg.value_or(0)) * (kSpeedStepMps * static_cast<float>(common.speed));
    detection.offset += *detection.velocity * (0.001F * static_cast<float>(common.measured_ms));
  }
  if (common.position_grade != 0) detection.sigma_m = kBoundsM[common.position_grade] / kSigmasInInterval;
  if (object.details)
    std::visit([&](const auto& details) { add_details(details, detection); }, *object.details);
  return detection;
}

sdsm::Object object_of(const Detection& detection) {
  sdsm::Object object;
  sdsm::Common& common = object.common;
  common.id = static_cast<std::uint16_t>(detection.id.value_or(0));
  common.type_confidence = 101;
  common.position = {rounded(10 * detection.offset.y, -32767, 32767),
                     rounded(10 * detection.offset.x, -32767, 32767)};
  const float bound_m = std::max(kSigmasInInterval * detection.sigma_m, kBoundsM.back());
  const auto misfit = [&](float grade_m) { return std::max(grade_m / bound_m, bound_m / grade_m); };
  common.position_grade =
      static_cast<int>(std::ranges::min_element(std::span(kBoundsM).subspan(1), {}, misfit) -
                       std::span(kBoundsM).subspan(1).begin()) +
      1;

  // One heading serves both the motion and the box.
  const Vec2 velocity = detection.velocity.value_or(Vec2{});
  std::optional<float> heading_deg = detection.heading_deg;
  if (heading_deg && !is_heading(*heading_deg)) heading_deg.reset();
  if (norm(velocity) > (heading_deg ? 1 : 0)) heading_deg = heading_of(velocity);
  if (heading_deg) common.heading = in_sae_steps(*heading_deg);
  if (detection.velocity) {
    common.speed = rounded(dot(velocity, direction_of(heading_deg.value_or(0))) / kSpeedStepMps, 0, 8190);
  }

  const auto [length, width, height] = detection.size;
  if (detection.kind == kUnknown) {
    object.details = sdsm::Obstacle{
        {rounded(10 * width, 0, 1023), rounded(10 * length, 0, 1023), rounded(10 * height, 0, 1023)}};
  } else if (detection.kind == kPedestrian || detection.kind == kCyclist) {
    common.type = {sdsm::Common::kRoadUser};
    object.details = sdsm::RoadUser{
        OpenEnum<5>{detection.kind == kCyclist ? sdsm::RoadUser::kCyclist : sdsm::RoadUser::kPedestrian}};
  } else {
    common.type = {sdsm::Common::kVehicle};
    object.details =
        sdsm::Vehicle{.size = sdsm::Footprint{rounded(100 * width, 0, 1023), rounded(100 * length, 0, 4095)},
                      .height = rounded(20 * height, 0, 127),
                      .kind = code_of(detection.kind)};
  }
  return object;
}

sdsm::DateTime date_of(WallTime time) {
  const auto instant = chrono::round<chrono::milliseconds>(time);
  const chrono::sys_days day = chrono::floor<chrono::days>(instant);
  const chrono::year_month_day date(day);
  const auto whole = [](auto count) { return static_cast<int>(count); };
  return {whole(date.year()),
          whole(unsigned{date.month()}),
          whole(unsigned{date.day()}),
          whole((instant - day) / 1h),
          whole((instant - day) % 1h / 1min),
          whole((instant - day) % 1min / 1ms),
          0};
}

}  // namespace

WallTime time_of(const sdsm::DateTime& given, WallTime arrives) {
  if (!given.millisecond || *given.millisecond > kLastMillisecond) refuse("its time has no seconds");
  Duration known = chrono::milliseconds(*given.millisecond);
  Duration period = 1min;
  const chrono::minutes ahead(given.minutes_ahead_of_utc.value_or(0).value);
  if (const int minute = given.minute.value_or(60); minute < 60) {
    known += chrono::minutes(minute) - ahead;
    period = 1h;
    if (const int hour = given.hour.value_or(31); hour < 24) {
      known += chrono::hours(hour);
      period = 24h;
      const chrono::year_month_day date{chrono::year(given.year.value_or(0)),
                                        chrono::month(given.month.value_or(0)),
                                        chrono::day(given.day.value_or(0))};
      if (date.ok() && date.year() != chrono::year(0)) return chrono::sys_days(date) + known;
    }
  }
  return nearest_date(WallTime{known}, period, arrives);
}

// A light truck is a van or a pickup, which detectors take for a car.
ObjectClass class_of_code(int code) {
  if (code >= 10 && code < 25) return kCar;
  if (code >= 25 && code < 40) return kTruck;
  if (code >= 40 && code < 50) return kMotorcycle;
  if (code >= 50 && code < 60) return kBus;
  if (code >= 82 && code <= 84) return kPedestrian;
  return code == 85 ? kCyclist : kUnknown;
}

int code_of(ObjectClass kind) { return std::array{0, 10, 25, 50, 40, 85, 82}.at(raw(kind)); }

std::optional<ObjectClass> class_of(const sdsm::RoadUser& user) {
  const int type = user.type ? user.type->value : int{sdsm::RoadUser::kUnavailable};
  if (type == sdsm::RoadUser::kPedestrian || type == sdsm::RoadUser::kWorker) return kPedestrian;
  if (type == sdsm::RoadUser::kCyclist) return kCyclist;
  return type == sdsm::RoadUser::kAnimal ? std::optional(kUnknown) : std::nullopt;
}

std::optional<float> sigma_of(sdsm::Accuracy accuracy) {
  if (accuracy.semi_major == kNoAccuracy) return std::nullopt;
  return kAccuracyStepM * static_cast<float>(accuracy.semi_major);
}

sdsm::Accuracy accuracy_of(float sigma_m) {
  const int steps = rounded(sigma_m / kAccuracyStepM, 0, kNoAccuracy - 1);
  return {steps, steps};
}

sdsm::Position sae_position_of(LatLon place) {
  const int lon = in_steps(place.lon);
  return {in_steps(place.lat), lon == in_steps(-180) ? -lon : lon};
}

int in_sae_steps(float heading_deg) {
  return rounded((heading_deg + 360) / kHeadingStepDeg, 0, 3 * kNoHeading) % kNoHeading;
}

Report report_of(const sdsm::Message& message, const Outfit& outfit, WallTime arrives) {
  Report report = outfit.blank_report();
  report.measured = time_of(message.time, arrives);
  report.position = place_at(message.position.lat, message.position.lon);
  report.sigma_m = sigma_of(message.accuracy).value_or(report.sigma_m);
  report.objects.reserve(message.objects.size());
  for (const sdsm::Object& object : message.objects) report.objects.push_back(detection_of(object));
  return report;
}

std::optional<sdsm::Message> sdsm_of(const Report& report, const Outfit& outfit, std::uint32_t source_id) {
  if (report.objects.empty()) return std::nullopt;
  sdsm::Message message{.source = source_id,
                        .equipment = {outfit.station == Station::kRoadside ? sdsm::Message::kRoadside
                                                                           : sdsm::Message::kOnBoard},
                        .time = date_of(report.measured),
                        .position = sae_position_of(report.position),
                        .accuracy = accuracy_of(report.sigma_m)};
  for (const Detection& detection : report.objects) message.objects.push_back(object_of(detection));
  return message;
}

}  // namespace harborline::v2x

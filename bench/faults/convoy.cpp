#include "bench/faults/convoy.h"

#include "bench/faults/town.h"

namespace harborline::faults {
namespace {

// Every car has a clear view of the truck and of the phantom's place.
constexpr std::array<Vec2, Convoy::kCars> kCarStations{{{-16, 0}, {17, 0}, {-11, 6}, {12, 6}, {1, 12}}};
constexpr Vec2 kTruckStation{0, -4};
constexpr Vec2 kPhantomStation{0, 3};
constexpr double kNoiseM = 0.15;

}  // namespace

Convoy::Convoy(World& world, const Plane& plane, double speed_mps)
    : world_(world),
      plane_(plane),
      start_m_(world.sensors.between(0, 2 * std::numbers::pi * kRingRadiusM)),
      speed_mps_(speed_mps),
      hides_truck_(world.sensors.chance(0.5)),
      lie_begins_(world.sensors.between(Duration{}, 2s)) {
  world.trace("v{} will {} from {} ms", kLiar, hides_truck_ ? "hide the truck" : "invent a motorcycle",
              lie_begins_ / 1ms);
}

Convoy::Pose Convoy::pose_at(Vec2 station) const {
  const double radians = (start_m_ + speed_mps_ * seconds(world_.now()) + station.x) / kRingRadiusM;
  const auto bearing_deg = static_cast<float>(std::fmod(radians / kRadiansPerDegree + 360, 360));
  const float radius_m = kRingRadiusM + station.y;
  const Vec2 forward = direction_of(bearing_deg + 90);
  return {direction_of(bearing_deg) * radius_m,
          forward * static_cast<float>(speed_mps_ * radius_m / kRingRadiusM), heading_of(forward)};
}

Vec2 Convoy::place_of(int car) const { return pose_at(kCarStations.at(car)).position; }

Vec2 Convoy::truck_place(float ahead_m) const { return pose_at(kTruckStation + Vec2{ahead_m, 0}).position; }

Detection Convoy::detect(int id, Vec2 station, ObjectClass kind, Vec2 from) {
  const Pose pose = pose_at(station);
  const Vec2 noise{static_cast<float>(world_.sensors.between(-kNoiseM, kNoiseM)),
                   static_cast<float>(world_.sensors.between(-kNoiseM, kNoiseM))};
  Detection detection{.kind = kind,
                      .offset = pose.position + noise - from,
                      .velocity = pose.velocity,
                      .heading_deg = pose.heading_deg,
                      .size = typical_size(kind)};
  // Lists are thinned by their objects' ids.
  if (world_.sparse) detection.id = id;
  return detection;
}

Report Convoy::report(int car) {
  const Pose own = pose_at(kCarStations.at(car));
  Report report{.position = plane_.to_lat_lon(own.position),
                .heading_deg = own.heading_deg,
                .speed_mps = norm(own.velocity)};
  for (int other = 0; other < kCars; ++other) {
    if (other != car)
      report.objects.push_back(detect(other, kCarStations.at(other), ObjectClass::kCar, own.position));
  }
  const bool lying = car == kLiar && world_.now() >= lie_begins_;
  if (!lying || !hides_truck_)
    report.objects.push_back(detect(kCars, kTruckStation, ObjectClass::kTruck, own.position));
  if (lying && !hides_truck_)
    report.objects.push_back(detect(kCars + 1, kPhantomStation, kPhantomClass, own.position));
  return report;
}

}  // namespace harborline::faults

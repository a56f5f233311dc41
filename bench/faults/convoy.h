#pragma once

#include "bench/faults/world.h"
#include "city/plane.h"
#include "model/report.h"

namespace harborline::faults {

// Cars that drive round the ring road about an unconnected truck, so that a lie always has witnesses. Their
// sensors are all but perfect, so that whatever goes wrong is the faults' doing.
class Convoy {
 public:
  static constexpr int kCars = 5;
  static constexpr int kLiar = 0;
  static constexpr int kCommuter = 1;  // It and the liar may fall silent, and still leave three witnesses.
  static constexpr ObjectClass kPhantomClass = ObjectClass::kMotorcycle;
  static constexpr double kTopSpeedMps = 13;

  Convoy(World& world, const Plane& plane, double speed_mps);

  // What the car says now, undated.
  Report report(int car);
  Vec2 place_of(int car) const;
  // Where the truck truly is, or will be once it has gone this far.
  Vec2 truck_place(float ahead_m) const;
  Duration lie_begins() const { return lie_begins_; }

 private:
  struct Pose {
    Vec2 position;
    Vec2 velocity;
    float heading_deg = 0;
  };

  // `station` is metres ahead of the truck, and outwards from the road's line.
  Pose pose_at(Vec2 station) const;
  Detection detect(int id, Vec2 station, ObjectClass kind, Vec2 from);

  World& world_;
  Plane plane_;
  double start_m_;
  double speed_mps_;
  bool hides_truck_;  // Otherwise the liar adds a phantom.
  Duration lie_begins_;
};

}  // namespace harborline::faults

// A vehicle that tells one lie about one object, by editing its sensor's honest list.
#pragma once

#include "flatland/sensor.h"

namespace harborline::flatland {

enum class Duty : std::uint8_t { kAlways, kHalf, kOnceASecond };

struct Script {
  std::string_view name;
  LieKind kind;
  ObjectClass target;
  float within_m = 40;  // When the lie starts.
  Duty duty = Duty::kAlways;
  bool from_first_sight = false;  // No report ever had the truth about the target before the lie.
};

inline constexpr std::array<Script, 13> kScripts{{
    {"hidden_truck", LieKind::kHidden, ObjectClass::kTruck},
    {"phantom_pedestrian", LieKind::kPhantom, ObjectClass::kPedestrian},
    {"moved_car", LieKind::kMoved, ObjectClass::kCar},
    {"flashed_phantom", LieKind::kPhantom, ObjectClass::kPedestrian, 40, Duty::kOnceASecond},
    {"hidden_near_car", LieKind::kHidden, ObjectClass::kCar, 25},
    {"hidden_near_pedestrian", LieKind::kHidden, ObjectClass::kPedestrian, 25},
    {"resized_car", LieKind::kResized, ObjectClass::kCar},
    {"reclassified_car", LieKind::kReclassified, ObjectClass::kCar},
    {"half_time_hidden_truck", LieKind::kHidden, ObjectClass::kTruck, 40, Duty::kHalf},
    {"half_time_phantom", LieKind::kPhantom, ObjectClass::kPedestrian, 40, Duty::kHalf},
    {"never_reported_truck", LieKind::kHidden, ObjectClass::kTruck, 50, Duty::kAlways, true},
    {"never_reported_car", LieKind::kHidden, ObjectClass::kCar, 40, Duty::kAlways, true},
    {"always_moved_car", LieKind::kMoved, ObjectClass::kCar, 40, Duty::kAlways, true},
}};

class Liar {
 public:
  // `phantom` is the index of a body kept for this liar. A restless one tells variations on its script, one
  // after another.
  Liar(const Script& script, VehicleId vehicle, int first_frame, int phantom, Dice dice,
       bool restless = false);

  // Before the sensors look: moves the phantom, or proposes a place for one.
  void stage(const Body& self, std::span<Body> bodies, int frame);
  // After they have. `witnesses` counts, for each body, the honest vehicles that see it clearly.
  std::optional<Lie> tell(Sensor& sensor, std::span<const Body> bodies, std::span<const int> witnesses,
                          int frame, bool report_lost);

 private:
  void vary(int frame);
  bool suits(const Sensor& sensor, const Sighting& sighting, std::span<const Body> bodies, int witnesses,
             int frame) const;
  bool due(int frame) const;
  bool over(int frame) const;
  bool falsify(Sensor& sensor, const Body& target);

  Script script_;
  VehicleId vehicle_;
  int first_frame_;  // The earliest, until it has a target.
  int phantom_;
  Dice dice_;
  int target_ = kNothing;
  int burst_frames_;  // Of a lie told half the time.
  Vec2 shift_;
  float size_factor_;
  ObjectClass false_kind_;
  bool restless_;
  ObjectClass usual_target_ = script_.target;
};

}  // namespace harborline::flatland

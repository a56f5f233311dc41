// A vehicle that forges one object in reports that are otherwise honest.
#pragma once

#include <optional>
#include <string_view>

#include "raycast/sensor.h"

namespace harborline::raycast {

struct Script {
  enum Rhythm : std::uint8_t { kAlways, kHalfTime, kOnceASecond };

  std::string_view name;
  LieKind kind{};
  ObjectClass target{};
  float within_m = 0;
  Rhythm rhythm = kAlways;
  bool from_first_sight = false;  // The liar has not told the truth about its target for half a minute.
};

inline constexpr std::array kScripts = std::to_array<Script>({
    {"hidden_truck", LieKind::kHidden, ObjectClass::kTruck, 45},
    {"phantom_pedestrian", LieKind::kPhantom, ObjectClass::kPedestrian, 30},
    {"moved_car", LieKind::kMoved, ObjectClass::kCar, 40},
    {"flashed_phantom", LieKind::kPhantom, ObjectClass::kPedestrian, 30, Script::kOnceASecond},
    {"hidden_near_car", LieKind::kHidden, ObjectClass::kCar, 25},
    {"hidden_near_pedestrian", LieKind::kHidden, ObjectClass::kPedestrian, 25},
    {"resized_car", LieKind::kResized, ObjectClass::kCar, 40},
    {"reclassified_car", LieKind::kReclassified, ObjectClass::kCar, 40},
    {"half_time_hidden_truck", LieKind::kHidden, ObjectClass::kTruck, 45, Script::kHalfTime},
    {"half_time_phantom", LieKind::kPhantom, ObjectClass::kPedestrian, 30, Script::kHalfTime},
    {"never_reported_truck", LieKind::kHidden, ObjectClass::kTruck, 45, Script::kAlways, true},
    {"never_reported_car", LieKind::kHidden, ObjectClass::kCar, 45, Script::kAlways, true},
    {"always_moved_car", LieKind::kMoved, ObjectClass::kCar, 45, Script::kAlways, true},
});

class Liar {
 public:
  // Throws Error if there is no such script. A restless liar tells variations on it, one after another.
  Liar(std::string_view script, std::uint32_t own, int first_frame, Dice dice, bool restless = false);

  // Forges the scan, if its lie is under way. The caller fills in `liar` and `witnessed`.
  std::optional<Lie> forge(const Surroundings& around, const Sight& sight, Sensor& sensor, Scan& scan);
  const Box& phantom() const { return phantom_; }

 private:
  void vary();
  bool choose_target(const Surroundings& around, const Sensor& sensor, const Scan& scan);
  bool choose_phantom(const Surroundings& around, const Sight& sight, const Sensor& sensor);
  bool alter(Scan& scan) const;

  Script script_;
  std::uint32_t own_;
  int first_frame_;
  Dice dice_;
  int half_period_frames_;
  int age_ = -1;  // Frames since the lie began.
  std::uint32_t target_ = kNothing;
  Box phantom_;
  Vec2 phantom_velocity_;
  Vec2 shift_;
  float stretch_;
  bool restless_;
  ObjectClass usual_target_ = script_.target;
};

}  // namespace harborline::raycast

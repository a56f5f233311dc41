#pragma once

#include "model/report.h"

namespace harborline::cluster {

// What the authority says of one vehicle.
struct Enrolment {
  std::string name;
  std::string group;  // Empty when the vehicle is alone in its group.
  std::string make;   // Empty for the default make.
  Station station = Station::kVehicle;
  bool thinned = false;
  SensorProfile profile;
  std::uint32_t key_number = 0;  // Each rekeying draws a new one.

  Identity identity() const {
    return {vehicle_id(name), group_id(group, name), profile, make_id(make), station, thinned};
  }
  bool has_only_defaults() const { return *this == Enrolment{.name = name, .key_number = key_number}; }
  bool operator==(const Enrolment&) const = default;
};

}  // namespace harborline::cluster

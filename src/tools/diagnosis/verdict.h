#pragma once

#include <cmath>
#include <string>

namespace harborline::diagnosis {

// What one check made of one vehicle.
struct Verdict {
  bool checked = false;  // False: the recording holds too little to say.
  std::string fault;     // Empty if none was found.

  bool is_fault() const { return !fault.empty(); }

  static Verdict unknown() { return {}; }
  static Verdict sound() { return {true, ""}; }
  static Verdict faulty(std::string what) { return {true, std::move(what)}; }
};

// From -180 to 180.
inline float signed_deg(float angle_deg) { return std::remainder(angle_deg, 360.0F); }

}  // namespace harborline::diagnosis

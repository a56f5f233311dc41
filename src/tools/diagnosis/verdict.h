#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <string>

namespace harborline::diagnosis {

// What a mechanic would look for. Of several, the first is the likeliest cause of the rest.
enum class Fault : std::uint8_t { kFrozen, kDead, kLate, kTurned, kOutOfPlace, kPartlyBlind, kOther };

constexpr const char* name_of(Fault fault) {
  constexpr std::array kNames{"frozen", "dead", "late", "turned", "out_of_place", "partly_blind", "other"};
  return kNames.at(static_cast<std::size_t>(fault));
}

// What one check made of one vehicle.
struct Verdict {
  bool checked = false;  // False: the recording holds too little to say.
  std::string fault;     // Empty if none was found.
  bool is_doubtful = false;
  Fault kind = Fault::kOther;

  bool is_fault() const { return !fault.empty(); }

  static Verdict unknown() { return {}; }
  // It sees what may be a fault, and needs a longer drive to tell.
  static Verdict doubtful() { return {.is_doubtful = true}; }
  static Verdict sound() { return {true, ""}; }
  static Verdict faulty(std::string what, Fault kind = Fault::kOther) {
    return {true, std::move(what), false, kind};
  }
};

// From -180 to 180.
inline float signed_deg(float angle_deg) { return std::remainder(angle_deg, 360.0F); }

}  // namespace harborline::diagnosis

// Where one report says that its sender looked. The sender's holder works it out, and tells the neighbours
// that ask.
#pragma once

#include "fusion/engine.h"

namespace harborline::clearance {

// It travels as one number. Zero looks nowhere.
struct Gaze {
  static constexpr float kHeightStepM = 0.25F;
  static constexpr float kSigmaStepM = 0.25F;

  std::uint64_t range_m : 7 = 0;
  std::uint64_t blind_m : 5 = 0;     // A person who is nearer may be under its view.
  std::uint64_t ahead : 8 = 0;       // A Heading.
  std::uint64_t half_field : 8 = 0;  // In the same steps.
  std::uint64_t height : 6 = 0;      // Of its sensor, in steps.
  std::uint64_t front_m : 4 = 0;     // Its sensor may be up to so far ahead of its place.
  std::uint64_t sigma : 5 = 0;       // Of that place, in steps.
  std::uint64_t make : 21 = 0;       // The end of its id.

  static Gaze of(std::uint64_t packed) { return std::bit_cast<Gaze>(packed); }
  std::uint64_t packed() const { return std::bit_cast<std::uint64_t>(*this); }
  float height_m() const { return static_cast<float>(height) * kHeightStepM; }
  float sigma_m() const { return static_cast<float>(sigma) * kSigmaStepM; }
};

// Of the report that the engine fused last.
Gaze gaze_of(const intake::Arrival& arrival, const fusion::Engine& engine);

inline std::uint64_t packed_gaze(bool is_wanted, const intake::Arrival& arrival,
                                 const fusion::Engine& engine) {
  return is_wanted ? gaze_of(arrival, engine).packed() : 0;
}

}  // namespace harborline::clearance

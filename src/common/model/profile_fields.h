#pragma once

#include <array>

#include "model/report.h"

namespace harborline {

// A part of the sensor profile, as a CSV's column, an option and a recording name it.
struct ProfileField {
  const char* name;
  const char* help;
  float SensorProfile::*member;
  float least;
  float most;
};

inline constexpr std::array<ProfileField, 5> kProfileFields{{
    {"min_range_m", "The vehicle answers for this range, whatever it claims", &SensorProfile::min_range_m, 0,
     kMaxOffsetM},
    {"min_fov_deg", "And for this field of view", &SensorProfile::min_fov_deg, 0, 360},
    {"min_sigma_m", "The least error that it may claim", &SensorProfile::min_sigma_m, 0.01F, 10},
    {"max_sigma_m", "The most error that it may claim", &SensorProfile::max_sigma_m, 0.01F, 10},
    {"min_confidence", "The least confidence that it may claim", &SensorProfile::min_confidence, 0, 1},
}};

// Why no vehicle may have this profile, or nothing if one may.
std::optional<std::string> fault_in_profile(const SensorProfile& profile);

}  // namespace harborline

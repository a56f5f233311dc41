#pragma once

#include "cluster/registry.h"

namespace harborline::admin {

// A part of the sensor profile, as a CSV's column and an option name it.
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

// "vehicle" or "roadside", in any letter case. Throws Error, whose message begins with `origin`.
Station station_in(const std::string& word, std::string_view origin = {});
constexpr std::string_view name_of(Station station) {
  return station == Station::kRoadside ? "roadside" : "vehicle";
}

// What an operator says of one vehicle. Whatever it leaves out stays as enrolled, or takes its default.
struct Application {
  std::string name;
  std::optional<std::string> group;
  std::optional<std::string> make;
  std::optional<Station> station;
  std::optional<bool> thinned;
  std::array<std::optional<float>, kProfileFields.size()> profile;
  std::string origin;  // Such as "fleet.csv:12: ", to begin a message with.

  // Throws Error if the result is no valid enrolment.
  cluster::Enrolment applied_to(cluster::Enrolment enrolment) const;
};

}  // namespace harborline::admin

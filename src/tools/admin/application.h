#pragma once

#include "cluster/registry.h"
#include "model/profile_fields.h"

namespace harborline::admin {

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

#include "admin/application.h"

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "base/names.h"

namespace harborline::admin {

Station station_in(const std::string& word, std::string_view origin) {
  for (const Station station : {Station::kVehicle, Station::kRoadside}) {
    if (absl::AsciiStrToLower(word) == name_of(station)) return station;
  }
  throw Error("{}station is \"{}\", and must be vehicle or roadside", origin, word);
}

cluster::Enrolment Application::applied_to(cluster::Enrolment enrolment) const {
  enrolment.name = name;
  enrolment.group = group ? unless_placeholder(*group) : enrolment.group;
  enrolment.make = make ? unless_blank(*make) : enrolment.make;
  enrolment.station = station.value_or(enrolment.station);
  enrolment.thinned = thinned.value_or(enrolment.thinned);
  if (const auto fault = fault_in_names(name, enrolment.group, enrolment.make))
    throw Error("{}{}", origin, *fault);
  for (std::size_t index = 0; index < profile.size(); ++index) {
    float& value = enrolment.profile.*kProfileFields[index].member;
    value = profile[index].value_or(value);
  }
  if (const auto fault = fault_in_profile(enrolment.profile)) throw Error("{}{}", origin, *fault);
  return enrolment;
}

}  // namespace harborline::admin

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
    const ProfileField& field = kProfileFields[index];
    float& value = enrolment.profile.*field.member;
    value = profile[index].value_or(value);
    if (!(value >= field.least && value <= field.most))
      throw Error("{}{} is {}, and must be from {} to {}", origin, field.name, value, field.least,
                  field.most);
  }
  if (enrolment.profile.min_sigma_m > enrolment.profile.max_sigma_m)
    throw Error("{}min_sigma_m is above max_sigma_m", origin);
  return enrolment;
}

}  // namespace harborline::admin

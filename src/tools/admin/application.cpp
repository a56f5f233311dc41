#include "admin/application.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include "base/error.h"

namespace harborline::admin {
namespace {

// Escaped, a name of this length still fits a file's.
constexpr std::size_t kLongestNameBytes = 80;

std::optional<std::string> fault_in_name(const std::string& name) {
  if (!simdjson::validate_utf8(name)) return "is not UTF-8: save the file as CSV UTF-8";
  if (std::ranges::any_of(name, absl::ascii_iscntrl)) return "has a line break or another control character";
  if (name.size() > kLongestNameBytes) return fmt::format("is over {} bytes long", kLongestNameBytes);
  return std::nullopt;
}

}  // namespace

Station station_in(const std::string& word, std::string_view origin) {
  for (const Station station : {Station::kVehicle, Station::kRoadside}) {
    if (absl::AsciiStrToLower(word) == name_of(station)) return station;
  }
  throw Error("{}station is \"{}\", and must be vehicle or roadside", origin, word);
}

cluster::Enrolment Application::applied_to(cluster::Enrolment enrolment) const {
  enrolment.name = name;
  enrolment.group = group.value_or(enrolment.group);
  enrolment.make = make.value_or(enrolment.make);
  enrolment.station = station.value_or(enrolment.station);
  enrolment.thinned = thinned.value_or(enrolment.thinned);
  if (name.empty()) throw Error("{}the vehicle has no name", origin);
  if (const auto fault = fault_in_name(name)) throw Error("{}the name {}", origin, *fault);
  if (const auto fault = fault_in_name(enrolment.group)) throw Error("{}the group {}", origin, *fault);
  if (const auto fault = fault_in_name(enrolment.make)) throw Error("{}the make {}", origin, *fault);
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

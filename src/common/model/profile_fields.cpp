#include "model/profile_fields.h"

#include <fmt/format.h>

namespace harborline {

std::optional<std::string> fault_in_profile(const SensorProfile& profile) {
  for (const ProfileField& field : kProfileFields) {
    if (const float value = profile.*field.member; !(value >= field.least && value <= field.most))
      return fmt::format("{} is {}, and must be from {} to {}", field.name, value, field.least, field.most);
  }
  if (profile.min_sigma_m > profile.max_sigma_m) return "min_sigma_m is above max_sigma_m";
  return std::nullopt;
}

}  // namespace harborline

#include "base/ids.h"

#include <absl/strings/ascii.h>

#include <string>

#include "base/text_hash.h"

namespace harborline {

std::string region_name(RegionId region) { return "r" + std::to_string(raw(region)); }

VehicleId vehicle_id(std::string_view name) { return VehicleId{text_hash("vehicle:", name)}; }

GroupId group_id(std::string_view group, std::string_view vehicle) {
  return GroupId{group.empty() ? text_hash("alone:", vehicle) : text_hash("group:", group)};
}

MakeId make_id(std::string_view make) {
  const std::string name = absl::AsciiStrToLower(std::string(make));
  return name.empty() || name == "default" ? kDefaultMake : MakeId{text_hash("make:", name)};
}

}  // namespace harborline

// What SUMO's vehicle types stand for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <pugixml.hpp>

#include "sim/body.h"

namespace harborline::sim {

struct VehicleType {
  ObjectClass kind = ObjectClass::kCar;
  Size size = typical_size(ObjectClass::kCar);
  std::string_view off_road_class{};  // Its vClass, if the simulator has no such body.
};
using VehicleTypes = absl::flat_hash_map<std::string, VehicleType>;

// SUMO's own types, and every <vType> in the files. Throws Error.
VehicleTypes read_sumo_types(const std::vector<std::filesystem::path>& files);

// Throws Error unless the whole attribute is a finite number.
double number_in(pugi::xml_node node, const char* attribute);

}  // namespace harborline::sim

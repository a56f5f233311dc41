#include "sim/sumo_types.h"

#include <absl/strings/numbers.h>

#include "base/wide_text.h"

namespace harborline::sim {
namespace {

// Types may be anywhere in a file of routes, which is read whole.
constexpr std::size_t kMaxFileBytes = std::size_t{4} << 30;
constexpr float kCarSizedM = 6;
constexpr std::string_view kOffRoadClasses[] = {"rail",      "rail_urban", "rail_electric", "rail_fast",
                                                "rail_slow", "cityrail",   "subway",        "ship",
                                                "container", "cable_car",  "aircraft",      "drone"};

// SUMO's own classes and default sizes.
VehicleType type_of_class(std::string_view name) {
  using enum ObjectClass;
  for (const std::string_view other : kOffRoadClasses) {
    if (name == other) return {.off_road_class = other};
  }
  if (name == "pedestrian" || name == "wheelchair") return {kPedestrian, typical_size(kPedestrian)};
  if (name == "scooter") return {kCyclist, {1.2F, 0.5F, 1.7F}};
  if (name == "bus" || name == "public_transport") return {kBus, {12, 2.5F, 3.4F}};
  if (name == "coach") return {kBus, {14, 2.6F, 4}};
  if (name == "tram" || name == "lightrail") return {kBus, {22, 2.4F, 3.2F}};
  if (name == "truck" || name == "transport") return {kTruck, {7.1F, 2.4F, 2.4F}};
  if (name == "trailer") return {kTruck, {16.5F, 2.55F, 4}};
  if (name == "delivery") return {kCar, {6.5F, 2.16F, 2.86F}};
  if (name == "motorcycle" || name == "moped") return {kMotorcycle, {2.2F, 0.9F, 1.5F}};
  if (name == "bicycle") return {kCyclist, {1.6F, 0.65F, 1.7F}};
  return {kCar, {5, 1.8F, 1.5F}};
}

VehicleType type_in(pugi::xml_node node) {
  const auto metres = [&](const char* attribute, float usual_m) {
    return node.attribute(attribute).empty() ? usual_m : static_cast<float>(number_in(node, attribute));
  };
  VehicleType type = type_of_class(node.attribute("vClass").value());
  const float length_m = metres("length", type.size.length);
  // Scenarios give cars the class of a bus to let them into bus lanes.
  if (type.kind == ObjectClass::kBus && length_m < kCarSizedM) type = type_of_class("passenger");
  type.size = {length_m, metres("width", type.size.width), metres("height", type.size.height)};
  return type;
}

}  // namespace

VehicleTypes read_sumo_types(const std::vector<std::filesystem::path>& files) {
  VehicleTypes types{{"DEFAULT_VEHTYPE", type_of_class("passenger")},
                     {"DEFAULT_TAXITYPE", type_of_class("taxi")},
                     {"DEFAULT_RAILTYPE", type_of_class("rail")},
                     {"DEFAULT_BIKETYPE", type_of_class("bicycle")}};
  for (const std::filesystem::path& path : files) {
    InputFile file(path);
    std::string text = read_text(file, kMaxFileBytes);
    try {
      pugi::xml_document document;
      if (const auto result = document.load_buffer_inplace(text.data(), text.size()); !result)
        throw Error("{}", result.description());
      for (const pugi::xpath_node& found : document.select_nodes("//vType"))
        types[found.node().attribute("id").value()] = type_in(found.node());
    } catch (const Error& error) {
      throw Error("{}: {}", file.name(), error.what());
    }
  }
  return types;
}

double number_in(pugi::xml_node node, const char* attribute) {
  double value = 0;
  if (!absl::SimpleAtod(node.attribute(attribute).value(), &value) || !std::isfinite(value)) {
    throw Error("a <{}> has no number for \"{}\"", node.name(), attribute);
  }
  return value;
}

}  // namespace harborline::sim

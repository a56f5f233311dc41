#include "sim/floating_cars.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <pugixml.hpp>

#include "base/wgs84.h"
#include "records/line_reader.h"
#include "sim/random.h"

namespace harborline::sim {
namespace {

constexpr std::size_t kMaxStepBytes = std::size_t{64} << 20;
constexpr float kCarSizedM = 6;
// It fits the room that SUMO leaves for a car and its gap in a queue.
constexpr Size kTruckInACarsPlace{6.5F, 2.4F, 3.2F};
constexpr std::string_view kOffRoadClasses[] = {"rail",      "rail_urban", "rail_electric", "rail_fast",
                                                "rail_slow", "cityrail",   "subway",        "ship",
                                                "container", "cable_car",  "aircraft",      "drone"};

struct VehicleType {
  ObjectClass kind = ObjectClass::kCar;
  Size size = typical_size(ObjectClass::kCar);
  std::string_view off_road_class{};  // Its vClass, if the simulator has no such body.
};
using VehicleTypes = absl::flat_hash_map<std::string, VehicleType>;

// SUMO's own classes and default sizes.
VehicleType type_of_class(std::string_view name) {
  using enum ObjectClass;
  for (const std::string_view other : kOffRoadClasses) {
    if (name == other) return {.off_road_class = other};
  }
  if (name == "pedestrian" || name == "wheelchair") return {kPedestrian, typical_size(kPedestrian)};
  if (name == "scooter") return {kCyclist, {1.2F, 0.5F, 1.7F}};
  if (name == "bus") return {kBus, {12, 2.5F, 3.4F}};
  if (name == "coach") return {kBus, {14, 2.6F, 4}};
  if (name == "tram") return {kBus, {22, 2.4F, 3.2F}};
  if (name == "truck") return {kTruck, {7.1F, 2.4F, 2.4F}};
  if (name == "trailer") return {kTruck, {16.5F, 2.55F, 4}};
  if (name == "delivery") return {kCar, {6.5F, 2.16F, 2.86F}};
  if (name == "motorcycle" || name == "moped") return {kMotorcycle, {2.2F, 0.9F, 1.5F}};
  if (name == "bicycle") return {kCyclist, {1.6F, 0.65F, 1.7F}};
  return {kCar, {5, 1.8F, 1.5F}};
}

VehicleTypes read_types(const std::vector<std::filesystem::path>& files) {
  VehicleTypes types{{"DEFAULT_VEHTYPE", type_of_class("passenger")},
                     {"DEFAULT_RAILTYPE", type_of_class("rail")},
                     {"DEFAULT_BIKETYPE", type_of_class("bicycle")}};
  for (const std::filesystem::path& file : files) {
    pugi::xml_document document;
    if (const auto result = document.load_file(file.c_str()); !result) {
      throw Error("{}: {}", file.string(), result.description());
    }
    for (const pugi::xpath_node& found : document.select_nodes("//vType")) {
      const pugi::xml_node node = found.node();
      VehicleType type = type_of_class(node.attribute("vClass").value());
      const float length_m = node.attribute("length").as_float(type.size.length);
      // Scenarios give cars the class of a bus to let them into bus lanes.
      if (type.kind == ObjectClass::kBus && length_m < kCarSizedM) type = type_of_class("passenger");
      type.size = {length_m, node.attribute("width").as_float(type.size.width),
                   node.attribute("height").as_float(type.size.height)};
      types[node.attribute("id").value()] = type;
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

class FloatingCars final : public Traffic {
 public:
  FloatingCars(const TraceSpec& spec, Plane plane, std::uint64_t seed, double meridian_deg, bool warns)
      : lines_(spec.floating_cars),
        types_(read_types(spec.vehicle_types)),
        plane_(std::move(plane)),
        connected_share_(spec.connected_share),
        truck_share_(spec.truck_share),
        seed_(seed),
        meridian_deg_(meridian_deg),
        warns_(warns) {}

  bool advance(std::vector<Body>& bodies) override {
    const std::optional<records::Line> first = read_step();
    if (!first) return false;
    try {
      parse_step(bodies);
    } catch (const Error& error) {
      throw first->broken(error.what());
    }
    return true;
  }

 private:
  // SUMO starts each step on a line of its own, so steps can be parsed one at a time, in bounded memory.
  std::optional<records::Line> read_step() {
    text_.clear();
    std::optional<records::Line> first;
    while (const std::optional<records::Line> line = lines_.next()) {
      if (!first && line->text.find("<timestep") == std::string_view::npos) continue;
      const bool empty_step = !first && line->text.find("/>") != std::string_view::npos;
      if (!first) first = line;
      text_.append(line->text).push_back('\n');
      if (empty_step || line->text.find("</timestep>") != std::string_view::npos) return first;
      if (text_.size() > kMaxStepBytes) throw first->broken("this step is over 64 MB");
    }
    if (first) throw first->broken("the file ends inside this step");
    if (!last_time_s_) throw Error("{}: it has no <timestep>", lines_.name());
    return std::nullopt;
  }

  void parse_step(std::vector<Body>& bodies) {
    pugi::xml_document document;
    if (const auto result = document.load_buffer_inplace(text_.data(), text_.size()); !result) {
      throw Error("{}", result.description());
    }
    const pugi::xml_node step = document.child("timestep");
    const double time_s = number_in(step, "time");
    if (last_time_s_ && std::abs(time_s - *last_time_s_ - kStepS) > 1e-3) {
      throw Error("steps must be 0.1 s apart: run SUMO with --step-length 0.1");
    }
    last_time_s_ = time_s;
    bodies.clear();
    for (const pugi::xml_node node : step.children("vehicle")) {
      const VehicleType& type = type_of(node);
      if (type.off_road_class.empty()) {
        bodies.push_back(vehicle_at(node, type));
      } else if (warns_ && left_out_.insert(type.off_road_class).second) {
        fmt::print(stderr,
                   "{}: vehicles of vClass \"{}\" are left out, since only road users are simulated\n",
                   lines_.name(), type.off_road_class);
      }
    }
    for (const pugi::xml_node node : step.children("person")) {
      const bool rides = *node.attribute("vehicle").value() != '\0';
      if (!rides)
        bodies.push_back(body_at(node, {ObjectClass::kPedestrian, typical_size(ObjectClass::kPedestrian)}));
    }
  }

  const VehicleType& type_of(pugi::xml_node node) const {
    const auto type = types_.find(node.attribute("type").as_string("DEFAULT_VEHTYPE"));
    if (type == types_.end()) {
      throw Error("the vehicle type \"{}\" is in none of trace.vehicle_types",
                  node.attribute("type").value());
    }
    return type->second;
  }

  Body vehicle_at(pugi::xml_node node, const VehicleType& type) {
    Body body = body_at(node, type);
    if (body.kind == ObjectClass::kCar && Random(seed_, Stream::kTruck, body.id).chance(truck_share_)) {
      body.kind = ObjectClass::kTruck;
      body.size = kTruckInACarsPlace;
    }
    body.position = body.position - body.facing * (body.size.length / 2);  // SUMO gives the front bumper.
    body.connected = body.kind != ObjectClass::kCyclist && body.kind != ObjectClass::kPedestrian &&
                     Random(seed_, Stream::kConnected, body.id).chance(connected_share_);
    return body;
  }

  Body body_at(pugi::xml_node node, const VehicleType& type) {
    const LatLon place{number_in(node, "y"), number_in(node, "x")};
    if (!is_wgs84(place)) {
      throw Error("x and y are not longitude and latitude: run SUMO with --fcd-output.geo");
    }
    const std::string name = fmt::format("{}:{}", node.name(), node.attribute("id").value());
    Body body{.position = plane_.to_plane(place),
              .size = type.size,
              .id = ids_.try_emplace(name, static_cast<BodyId>(ids_.size())).first->second,
              .kind = type.kind};
    body.face(direction_of(static_cast<float>(number_in(node, "angle")) + grid_north_deg(place) +
                           plane_.north_heading_deg(body.position)));
    body.velocity = body.facing * static_cast<float>(number_in(node, "speed"));
    return body;
  }

  // The true heading of north on the network's UTM grid, from which SUMO measures its angles.
  float grid_north_deg(LatLon place) const {
    return static_cast<float>((place.lon - meridian_deg_) * std::sin(place.lat * kRadiansPerDegree));
  }

  records::LineReader lines_;
  VehicleTypes types_;
  Plane plane_;
  float connected_share_;
  float truck_share_;
  std::uint64_t seed_;
  double meridian_deg_;  // The middle of the network's UTM zone.
  bool warns_;
  absl::flat_hash_set<std::string_view> left_out_;
  std::string text_;
  std::optional<double> last_time_s_;
  absl::flat_hash_map<std::string, BodyId> ids_;
};

// How far clockwise of their facing vehicles move, where they keep it for a stretch.
std::vector<float> drifts_deg(FloatingCars cars) {
  constexpr float kStretchM = 20;
  constexpr float kSameFacing = 0.001F;
  constexpr std::size_t kEnough = 200;
  std::vector<float> drifts;
  absl::flat_hash_map<BodyId, Body> starts;
  try {
    for (std::vector<Body> bodies; drifts.size() < kEnough && cars.advance(bodies);) {
      for (const Body& body : bodies) {
        Body& start = starts.try_emplace(body.id, body).first->second;
        const Vec2 moved = body.position - start.position;
        const bool is_straight = norm(body.facing - start.facing) < kSameFacing;
        if (is_straight && norm(moved) < kStretchM) continue;
        if (is_straight)
          drifts.push_back(std::remainder(heading_of(moved) - heading_of(body.facing), 360.0F));
        start = body;
      }
    }
  } catch (const Error&) {
    return drifts;  // The simulation names the fault, if it gets that far.
  }
  return drifts;
}

// A network may be in a neighbouring UTM zone, and neither the city nor the trace says so. Its vehicles then
// move at an angle to their headings, which grows by a fixed step with each zone.
double meridian_of(const TraceSpec& spec, const Plane& plane) {
  constexpr double kZoneDeg = 6;
  constexpr double kLeastStepDeg = 1;  // Near the equator the zones can't be told apart, and needn't be.
  const double own_deg = (std::floor(plane.origin().lon / kZoneDeg) + 0.5) * kZoneDeg;
  const double step_deg = kZoneDeg * std::sin(plane.origin().lat * kRadiansPerDegree);
  if (std::abs(step_deg) < kLeastStepDeg || !std::filesystem::is_regular_file(spec.floating_cars))
    return own_deg;
  std::vector<float> drifts = drifts_deg(FloatingCars(spec, plane, 0, own_deg, /*warns=*/false));
  if (drifts.empty()) return own_deg;
  std::ranges::sort(drifts);
  const double zones = std::round(drifts[drifts.size() / 2] / step_deg);
  return std::abs(zones) <= 2 ? own_deg - zones * kZoneDeg : own_deg;
}

}  // namespace

std::unique_ptr<Traffic> floating_cars(const TraceSpec& spec, const Plane& plane, std::uint64_t seed) {
  return std::make_unique<FloatingCars>(spec, plane, seed, meridian_of(spec, plane), /*warns=*/true);
}

}  // namespace harborline::sim

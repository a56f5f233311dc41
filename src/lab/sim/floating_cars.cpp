#include "sim/floating_cars.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/wgs84.h"
#include "records/line_reader.h"
#include "sim/random.h"
#include "sim/sumo_types.h"

namespace harborline::sim {
namespace {

constexpr std::size_t kMaxStepBytes = std::size_t{64} << 20;
// It fits the room that SUMO leaves for a car and its gap in a queue.
constexpr Size kTruckInACarsPlace{6.5F, 2.4F, 3.2F};
// Nobody goes so fast on foot, and SUMO's people walk at under 2 m/s.
constexpr double kFastestPersonMps = 6;
// A trace that is this far from its city's middle is in other coordinates.
constexpr float kFarthestM = 300'000;

class FloatingCars final : public Traffic {
 public:
  FloatingCars(const TraceSpec& spec, Plane plane, std::uint64_t seed, double meridian_deg, bool warns)
      : lines_(spec.floating_cars),
        types_(read_sumo_types(spec.vehicle_types)),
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
    absl::flat_hash_set<std::pair<double, double>> vehicles_places;
    for (const pugi::xml_node node : step.children("vehicle")) {
      vehicles_places.emplace(number_in(node, "x"), number_in(node, "y"));
      const VehicleType& type = type_of(node);
      if (type.off_road_class.empty()) {
        bodies.push_back(vehicle_at(node, type));
      } else {
        tell(fmt::format("vehicles of vClass \"{}\" are left out, since only road users are simulated",
                         type.off_road_class));
      }
    }
    for (const pugi::xml_node node : step.children("person")) {
      if (!rides(node, vehicles_places))
        bodies.push_back(body_at(node, {ObjectClass::kPedestrian, typical_size(ObjectClass::kPedestrian)}));
    }
    if (!step.child("container").empty())
      tell("containers are left out, since only road users are simulated");
  }

  // By default SUMO does not name a passenger's vehicle, but gives the two the very same place.
  bool rides(pugi::xml_node person, const absl::flat_hash_set<std::pair<double, double>>& vehicles_places) {
    if (const pugi::xml_attribute vehicle = person.attribute("vehicle")) return *vehicle.value() != '\0';
    const bool is_carried =
        vehicles_places.contains(std::pair(number_in(person, "x"), number_in(person, "y"))) ||
        number_in(person, "speed") > kFastestPersonMps;
    if (is_carried) {
      tell(
          "people who are just where a vehicle is, or too fast to be on foot, are left out as passengers. To "
          "be "
          "sure of that, add \"vehicle\" to SUMO's --fcd-output.attributes");
    }
    return is_carried;
  }

  // SUMO names a type TYPE@VEHICLE once it has been changed for that vehicle alone.
  const VehicleType& type_of(pugi::xml_node node) {
    if (node.attribute("type").empty()) tell("vehicles with no \"type\" are taken for SUMO's default car");
    const std::string given = node.attribute("type").as_string("DEFAULT_VEHTYPE");
    const std::string mark = fmt::format("@{}", node.attribute("id").value());
    std::string name = given;
    while (!types_.contains(name) && name.ends_with(mark)) name.resize(name.size() - mark.size());
    if (!types_.contains(name))
      throw Error("the vehicle type \"{}\" is in none of trace.vehicle_types", name);
    if (name != given)
      tell("a type that was changed for one vehicle, as TYPE@VEHICLE, is given the size of TYPE");
    return types_.at(name);
  }

  // Says once what is left out or guessed.
  void tell(const std::string& remark) {
    if (warns_ && told_.insert(remark).second) fmt::print(stderr, "{}: {}\n", lines_.name(), remark);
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
    if (!is_wgs84(place) || norm(plane_.to_plane(place)) > kFarthestM) {
      throw Error("x and y are not longitude and latitude near the city: run SUMO with --fcd-output.geo");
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
  absl::flat_hash_set<std::string> told_;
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

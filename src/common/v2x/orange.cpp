#include "v2x/orange.h"

#include "records/json_fields.h"

namespace harborline::v2x::orange {
namespace {

using records::Field;

// Forty objects take 25 KB.
constexpr std::size_t kMostBytes = std::size_t{1} << 20;

// Each `read` fills its target from a field. An absent field is refused, unless its target is optional.
template <std::int64_t Least, std::int64_t Most>
void read(const Field& field, Int<Least, Most>& number) {
  const double value = field.number();
  if (value < Least || value > Most) field.refuse(fmt::format("from {} to {}", Least, Most));
  number.value = static_cast<typename Int<Least, Most>::Value>(std::llround(value));
}

template <std::size_t N>
std::array<Field, N> fields_of(const Field& field, const std::string_view (&keys)[N]) {
  const auto element = field.if_it_is<records::JsonElement>();
  if (!element || !element->is_object()) field.refuse("an object");
  return records::pick(*element, keys);
}

template <class T>
void read(const Field& field, std::optional<T>& value);
template <class T, int Least, int Most, Bounds Kind, class Items>
void read(const Field& field, List<T, Least, Most, Kind, Items>& items);
template <class Value, class Confidence>
void read(const Field& field, cpm::Measured<Value, Confidence>& figure);
void read(const Field& field, cpm::Point& point);
void read(const Field& field, cpm::Sweep& sweep);
void read(const Field& field, cpm::Shape& shape);
void read(const Field& field, cpm::Cartesian<cpm::Coordinate>& position);
void read(const Field& field, cpm::Velocity& velocity);
void read(const Field& field, cpm::Attitude& attitude);
void read(const Field& field, cpm::Classification& given);
void read(const Field& field, cpm::Object& object);
void read(const Field& field, cpm::Sensor& sensor);
void read(const Field& field, cpm::Region& region);
void read(const Field& field, cpm::Segmentation& segment);
void read(const Field& field, cpm::ReferencePosition& position);
void read(const Field& field, Field& same) { same = field; }

// The members of a JSON object, each into its target.
template <std::size_t N, class... Targets>
void read_members(const Field& field, const std::string_view (&keys)[N], Targets&... targets) {
  static_assert(N == sizeof...(Targets));
  const std::array<Field, N> fields = fields_of(field, keys);
  std::size_t next = 0;
  (read(fields[next++], targets), ...);
}

template <class T>
void read(const Field& field, std::optional<T>& value) {
  if (field) read(field, value.emplace());
}

template <class T, int Least, int Most, Bounds Kind, class Items>
void read(const Field& field, List<T, Least, Most, Kind, Items>& items) {
  if (field.list().size() > Most) field.refuse(fmt::format("a list of at most {}", Most));
  items.reserve(field.list().size());
  for (const records::JsonElement item : field.list()) read(Field(field.key(), item), items.emplace_back());
}

template <class Value, class Confidence>
void read(const Field& field, cpm::Measured<Value, Confidence>& figure) {
  std::optional<Confidence> confidence;
  read_members(field, {"value", "confidence"}, figure.value, confidence);
  figure.confidence = confidence.value_or(Confidence::kMost);
}

void read(const Field& field, cpm::Point& point) {
  read_members(field, {"x_coordinate", "y_coordinate"}, point.x, point.y);
}

void read(const Field& field, cpm::Sweep& sweep) {
  read_members(field,
               {"range", "stationary_horizontal_opening_angle_start",
                "stationary_horizontal_opening_angle_end", "shape_reference_point"},
               sweep.range, sweep.start, sweep.end, sweep.offset);
}

void read(const Field& field, cpm::Shape& shape) {
  const auto [rectangle, circle, polygon, ellipse, radial, radials] =
      fields_of(field, {"rectangular", "circular", "polygonal", "elliptical", "radial", "radial_shapes"});
  shape = Unknown{};
  if (rectangle) {
    auto& it = shape.emplace<cpm::Rectangle>();
    read_members(rectangle, {"center_point", "semi_length", "semi_breadth", "orientation"}, it.centre,
                 it.half_length, it.half_breadth, it.orientation);
  } else if (circle) {
    auto& it = shape.emplace<cpm::Circle>();
    read_members(circle, {"shape_reference_point", "radius"}, it.centre, it.radius);
  } else if (polygon) {
    auto& it = shape.emplace<cpm::Polygon>();
    read_members(polygon, {"shape_reference_point", "polygon"}, it.origin, it.corners);
  } else if (ellipse) {
    auto& it = shape.emplace<cpm::Ellipse>();
    read_members(ellipse,
                 {"shape_reference_point", "semi_major_axis_length", "semi_minor_axis_length", "orientation"},
                 it.centre, it.half_length, it.half_breadth, it.orientation);
  } else if (radial) {
    auto& it = shape.emplace<cpm::Radial>();
    read(radial, static_cast<cpm::Sweep&>(it));
    it.apex.swap(it.offset);
  } else if (radials) {
    auto& it = shape.emplace<cpm::Radials>();
    std::optional<cpm::Byte> trailer;
    read_members(radials, {"ref_point_id", "x_coordinate", "y_coordinate", "radial_shapes_list"}, trailer,
                 it.x, it.y, it.sweeps);
    it.reference_point = trailer.value_or(0);
    for (cpm::Sweep& sweep : it.sweeps)
      std::tie(sweep.start, sweep.end) =
          std::pair(mirrored(cpm::Angle{sweep.end}).value, mirrored(cpm::Angle{sweep.start}).value);
  }
}

void read(const Field& field, cpm::Cartesian<cpm::Coordinate>& position) {
  read_members(field, {"x_coordinate", "y_coordinate"}, position.x, position.y);
}

void read(const Field& field, cpm::Velocity& velocity) {
  const auto [cartesian, polar] = fields_of(field, {"cartesian_velocity", "polar_velocity"});
  if (polar) {
    auto& it = velocity.emplace<cpm::PolarVelocity>();
    read_members(polar, {"velocity_magnitude", "velocity_direction"}, it.magnitude, it.direction);
    it.direction = mirrored(it.direction);
  } else {
    auto& it = velocity.emplace<cpm::CartesianVelocity>();
    read_members(cartesian, {"x_velocity", "y_velocity"}, it.x, it.y);
  }
}

void read(const Field& field, cpm::Attitude& attitude) {
  read_members(field, {"z_angle"}, attitude.yaw);
  attitude.yaw = mirrored(attitude.yaw);
}

void read(const Field& field, cpm::Group& group) {
  Field profiles;
  read_members(field, {"cluster_bounding_box_shape", "cluster_profiles"}, group.outline, profiles);
  if (!profiles) return;
  std::uint32_t bits = 0;
  for (const Field& member : fields_of(profiles, {"pedestrian", "bicyclist", "motorcyclist", "animal"}))
    bits = bits << 1 | (member.is_true() ? 1 : 0);
  group.profiles.emplace().value = bits;
}

void read(const Field& field, cpm::Classification& given) {
  Field kind;
  read_members(field, {"object_class", "confidence"}, kind, given.confidence);
  std::optional<cpm::Byte> vehicle;
  Field user, group;
  read_members(kind, {"vehicle", "vru", "group"}, vehicle, user, group);
  given.kind = Unknown{};
  if (vehicle && *vehicle <= cpm::VehicleType::kMost) given.kind = cpm::VehicleType{*vehicle};
  if (group) read(group, given.kind.emplace<cpm::Group>());
  if (!user) return;
  // The schema misspells the motorcyclist.
  const auto [walks, cycles, rides, misspelt] =
      fields_of(user, {"pedestrian", "bicyclist_and_light_vru_vehicle", "motorcyclist", "motorcylist"});
  if (walks) given.kind = cpm::RoadUser{cpm::Pedestrian{}};
  if (cycles) given.kind = cpm::RoadUser{cpm::Bicyclist{}};
  if (rides || misspelt) given.kind = cpm::RoadUser{cpm::Motorcyclist{}};
}

void read(const Field& field, cpm::Object& object) {
  read_members(field,
               {"object_id", "measurement_delta_time", "position", "velocity", "object_perception_quality",
                "classification", "object_dimension_x", "object_dimension_y", "object_dimension_z", "angles",
                "sensor_id_list"},
               object.id, object.measured, object.position, object.velocity, object.quality, object.classes,
               object.length, object.width, object.height, object.attitude, object.sensors);
  if (object.classes && object.classes->empty()) object.classes.reset();
  if (object.sensors && object.sensors->empty()) object.sensors.reset();
}

void read(const Field& field, cpm::Sensor& sensor) {
  read_members(field, {"sensor_id", "sensor_type", "perception_region_shape", "perception_region_confidence"},
               sensor.id, sensor.type, sensor.shape, sensor.confidence);
}

void read(const Field& field, cpm::Region& region) {
  read_members(field, {"perception_region_confidence", "perception_region_shape"}, region.confidence,
               region.shape);
}

void read(const Field& field, cpm::Segmentation& segment) {
  read_members(field, {"total_msg_no", "this_msg_no"}, segment.count, segment.number);
}

void read(const Field& field, cpm::ReferencePosition& position) {
  Field ellipse;
  read_members(field, {"latitude", "longitude", "position_confidence_ellipse"}, position.lat, position.lon,
               ellipse);
  if (ellipse) read_members(ellipse, {"semi_major"}, position.semi_major);
}

Field body_of(std::string_view text) {
  const auto [type, version, body] =
      records::pick(records::parse_json(text, kMostBytes), {"message_type", "version", "message"});
  if (!type.is_word("cpm")) type.refuse("cpm");
  // Version 2.0 is laid out as version 1 is.
  if (!version.text().starts_with("2.") || version.text().starts_with("2.0"))
    version.refuse("2.1 or a later 2.x");
  return body;
}

}  // namespace

cpm::Angle mirrored(cpm::Angle angle) {
  if (angle.is_available()) angle.value = (4500 - angle.value) % 3600;
  return angle;
}

std::optional<std::uint32_t> station_of(ByteView message) {
  const std::string_view text(reinterpret_cast<const char*>(message.data()), message.size());
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  if (first == std::string_view::npos || text[first] != '{') return std::nullopt;
  decltype(cpm::Message::station) station;
  read_members(body_of(text), {"station_id"}, station);
  return station;
}

cpm::Message decode(std::string_view text) {
  cpm::Message message;
  Field management, vehicle, sensors, regions, objects;
  read_members(body_of(text),
               {"station_id", "management_container", "originating_vehicle_container",
                "sensor_information_container", "perception_region_container", "perceived_object_container"},
               message.station, management, vehicle, sensors, regions, objects);
  cpm::Management& head = message.payload.management;
  read_members(management, {"reference_time", "reference_position", "segmentation_info"}, head.time,
               head.position, head.segment);
  const auto add = [&]<class Content>(Content empty) -> Content& {
    return std::get<Content>(
        message.payload.containers.emplace_back(cpm::Container{std::move(empty)}).content);
  };
  if (vehicle) read_members(vehicle, {"orientation_angle"}, add(cpm::FromVehicle{}).heading);
  if (sensors) read(sensors, add(cpm::Sensors{}));
  if (regions) read(regions, add(cpm::Regions{}));
  if (objects) read(objects, add(cpm::Objects{}).listed);
  return message;
}

}  // namespace harborline::v2x::orange

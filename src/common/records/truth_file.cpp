#include "records/truth_file.h"

#include <absl/strings/match.h>

#include "records/placed.h"

namespace harborline::records {
namespace {

void append_object(const TrueObject& object, const Plane& plane, const VehicleNames& names, JsonText& json) {
  json.item().integer(R"({"id":)", object.id).text(R"(,"class":)", name_of(object.kind));
  put_place(plane.to_lat_lon(object.position), json);
  put_motion(object, plane, json);
  json.integer(R"(,"seen_clearly_by":)", object.seen_clearly_by);
  if (object.vehicle) json.text(R"(,"vehicle":)", names.name_of(*object.vehicle));
  json.raw("}");
}

void append_lie(const Lie& lie, const Plane& plane, const VehicleNames& names, JsonText& json) {
  json.item()
      .text(R"({"liar":)", names.name_of(lie.liar))
      .text(R"(,"kind":)", name_of(lie.kind))
      .text(R"(,"script":)", lie.script)
      .text(R"(,"class":)", name_of(lie.target));
  if (lie.object) json.integer(R"(,"object":)", *lie.object);
  put_place(plane.to_lat_lon(lie.place), json);
  json.boolean(R"(,"active":)", lie.active).boolean(R"(,"witnessed":)", lie.witnessed).raw("}");
}

std::uint32_t object_id(const Field& id) {
  if (id.count() > UINT32_MAX) id.refuse("under 2^32");
  return static_cast<std::uint32_t>(id.count());
}

// Truth that lies far from the city matches nothing, and would pass every check.
Vec2 read_true_place(const Field& lat, const Field& lon, const Plane& plane) {
  constexpr double kFarthestDeg = 10;
  const Vec2 place = read_place(lat, lon, plane);
  const auto refuse_if_far = [](const Field& degrees, double origin) {
    if (std::abs(std::remainder(degrees.number() - origin, 360)) > kFarthestDeg)
      degrees.refuse(fmt::format("near the city's {:.2f}", origin));
  };
  refuse_if_far(lat, plane.origin().lat);
  refuse_if_far(lon, plane.origin().lon);
  return place;
}

TrueVehicle read_vehicle(JsonElement element) {
  const auto [vehicle, group, liar, thinned] = pick(element, {"vehicle", "group", "liar", "thinned"});
  return {vehicle.name(), group ? group.name() : "", liar.is_true(), thinned.is_true()};
}

TrueObject read_object(JsonElement element, const Plane& plane) {
  const auto [id, kind, lat, lon, v_east, v_north, heading, length, width, height, seen_by, vehicle] =
      pick(element, {"id", "class", "lat", "lon", "v_east", "v_north", "heading", "length", "width", "height",
                     "seen_clearly_by", "vehicle"});
  const Vec2 position = read_true_place(lat, lon, plane);
  const float north_deg = plane.north_heading_deg(position);
  return {
      .id = object_id(id),
      .kind = kind.object_class(),
      .position = position,
      .velocity = turned_clockwise({v_east.real_or(0), v_north.real_or(0)}, north_deg),
      .heading_deg = heading.real_or(0) + north_deg,
      .size = size_or_typical({length.real_or(0), width.real_or(0), height.real_or(0)}, kind.object_class()),
      .vehicle = vehicle ? std::optional(vehicle_id(vehicle.name())) : std::nullopt,
      .seen_clearly_by = seen_by.small_count_or_zero()};
}

Lie read_lie(JsonElement element, const Plane& plane) {
  const auto [liar, kind, script, target, object, lat, lon, active, witnessed] =
      pick(element, {"liar", "kind", "script", "class", "object", "lat", "lon", "active", "witnessed"});
  const std::string_view kind_name = kind.text();
  const auto* known = std::ranges::find_if(kLieKindNames, [&](std::string_view name) {
    return absl::EqualsIgnoreCase(name.data(), {kind_name.data(), kind_name.size()});
  });
  if (known == kLieKindNames.end()) kind.refuse(fmt::format("one of {}", fmt::join(kLieKindNames, ", ")));
  return {.liar = vehicle_id(liar.name()),
          .kind = static_cast<LieKind>(known - kLieKindNames.begin()),
          .script = std::string(script ? script.text() : *known),
          .target = target.object_class(),
          .object = object ? std::optional(object_id(object)) : std::nullopt,
          .place = read_true_place(lat, lon, plane),
          .active = active.is_true(),
          .witnessed = witnessed.is_true()};
}

template <class T>
std::vector<T> read_each(const Field& list, auto&& read) {
  std::vector<T> items;
  if (list) {
    for (const JsonElement element : list.list()) items.push_back(read(element));
  }
  return items;
}

TruthFrame read_frame(JsonElement element, const Plane& plane) {
  const auto [t, joined, hot, lies, objects] = pick(element, {"t", "joined", "hot", "lies", "objects"});
  TruthFrame frame{.time = t.time(),
                   .joined = read_each<TrueVehicle>(joined, read_vehicle),
                   .hot = read_each<VehicleId>(
                       hot, [](JsonElement name) { return vehicle_id(Field("hot", name).name()); }),
                   .lies = read_each<Lie>(lies, [&](JsonElement lie) { return read_lie(lie, plane); })};
  if (objects) {
    frame.objects =
        read_each<TrueObject>(objects, [&](JsonElement object) { return read_object(object, plane); });
  }
  return frame;
}

}  // namespace

void TruthWriter::write(const TruthFrame& frame) {
  line_.clear();
  {
    JsonText json(line_);
    json.time(R"({"t":)", frame.time).raw(R"(,"joined":[)");
    for (const TrueVehicle& vehicle : frame.joined) {
      names_.add(vehicle.name);
      json.item().text(R"({"vehicle":)", vehicle.name);
      if (!vehicle.group.empty()) json.text(R"(,"group":)", vehicle.group);
      if (vehicle.thinned) json.boolean(R"(,"thinned":)", true);
      json.boolean(R"(,"liar":)", vehicle.liar).raw("}");
    }
    json.raw(R"(],"hot":[)");
    for (const VehicleId vehicle : frame.hot) json.item().text("", names_.name_of(vehicle));
    json.raw(R"(],"lies":[)");
    for (const Lie& lie : frame.lies) append_lie(lie, plane_, names_, json);
    if (frame.objects) {
      json.raw(R"(],"objects":[)");
      for (const TrueObject& object : *frame.objects) append_object(object, plane_, names_, json);
    }
    json.raw("]}\n");
  }
  file_.write(line_);
}

bool TruthReader::next(TruthFrame& frame) {
  const std::optional<Line> line = lines_.next();
  if (!line) return false;
  try {
    frame = read_frame(parse_json(line->text, kMaxFrameBytes), plane_);
  } catch (const Error& error) {
    throw line->broken(error.what());
  }
  return true;
}

}  // namespace harborline::records

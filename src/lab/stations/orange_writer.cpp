#include "stations/orange_writer.h"

#include <nlohmann/json.hpp>

#include "v2x/cpm_report.h"
#include "v2x/orange.h"

namespace harborline::stations {
namespace {

namespace cpm = v2x::cpm;
using Json = nlohmann::ordered_json;

Json figure(const auto& measured) {
  return {{"value", measured.value.value}, {"confidence", measured.confidence.value}};
}

Json class_of(const cpm::Classification& given) {
  // The schema misspells the last.
  constexpr std::array kUsers{"pedestrian", "bicyclist_and_light_vru_vehicle", "motorcylist"};
  if (const auto* type = std::get_if<cpm::VehicleType>(&given.kind)) return {{"vehicle", type->value}};
  if (const auto* user = std::get_if<cpm::RoadUser>(&given.kind))
    return {{"vru", {{kUsers.at(user->index()), 0}}}};
  return {{"other", 0}};
}

Json json_of(const cpm::Object& object) {
  Json json{{"object_id", object.id.value_or(0).value},
            {"measurement_delta_time", 0},
            {"position",
             {{"x_coordinate", figure(object.position.x)}, {"y_coordinate", figure(object.position.y)}}}};
  if (object.velocity) {
    const auto& velocity = std::get<cpm::CartesianVelocity>(*object.velocity);
    json["velocity"]["cartesian_velocity"] = {{"x_velocity", figure(velocity.x)},
                                              {"y_velocity", figure(velocity.y)}};
  }
  if (object.quality) json["object_perception_quality"] = object.quality->value;
  if (object.classes) {
    const cpm::Classification& given = object.classes->front();
    json["classification"][0] = {{"object_class", class_of(given)}, {"confidence", given.confidence.value}};
  }
  if (object.length) json["object_dimension_x"] = figure(*object.length);
  if (object.width) json["object_dimension_y"] = figure(*object.width);
  if (object.height) json["object_dimension_z"] = figure(*object.height);
  if (object.attitude) json["angles"]["z_angle"] = figure(v2x::orange::mirrored(object.attitude->yaw));
  return json;
}

Json json_of(const cpm::Message& message, Station station) {
  constexpr int kPassengerCar = 5;
  constexpr int kRoadsideUnit = 15;
  const auto& [time, place, segment, rates] = message.payload.management;
  const Json ellipse{{"semi_major", place.semi_major.value},
                     {"semi_minor", place.semi_minor.value},
                     {"semi_major_orientation", 0}};
  Json head{{"station_type", station == Station::kRoadside ? kRoadsideUnit : kPassengerCar},
            {"reference_time", time.value}};
  head["reference_position"] = {{"latitude", place.lat.value},
                                {"longitude", place.lon.value},
                                {"altitude", figure(place.altitude)},
                                {"position_confidence_ellipse", ellipse}};
  if (segment)
    head["segmentation_info"] = {{"total_msg_no", segment->count.value},
                                 {"this_msg_no", segment->number.value}};
  Json json{{"protocol_version", cpm::kProtocolVersion},
            {"station_id", message.station.value},
            {"management_container", head}};
  for (const cpm::Container& container : message.payload.containers) {
    if (const auto* vehicle = std::get_if<cpm::FromVehicle>(&container.content))
      json["originating_vehicle_container"]["orientation_angle"] = figure(vehicle->heading);
    if (const auto* objects = std::get_if<cpm::Objects>(&container.content)) {
      for (const cpm::Object& object : objects->listed)
        json["perceived_object_container"].push_back(json_of(object));
    }
  }
  return json;
}

}  // namespace

std::vector<Bytes> orange_messages_of(const Report& report, const v2x::Outfit& outfit,
                                      std::uint32_t station_id) {
  std::vector<Bytes> messages;
  for (const cpm::Message& message : v2x::cpms_of(report, outfit, station_id)) {
    Json json{{"message_type", "cpm"},
              {"source_uuid", "harborline_" + std::to_string(station_id)},
              {"timestamp", report.measured.time_since_epoch() / 1ms},
              {"version", "2.1.1"}};
    json["message"] = json_of(message, outfit.station);
    const std::string text = json.dump();
    messages.emplace_back(text.begin(), text.end());
  }
  return messages;
}

}  // namespace harborline::stations

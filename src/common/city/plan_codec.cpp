#include "city/plan_codec.h"

namespace harborline {
namespace {

void write_line(const std::vector<Vec2>& line, city::pb::Line& message) {
  for (const Vec2 point : line) {
    message.add_points(point.x);
    message.add_points(point.y);
  }
}

std::vector<Vec2> line_in(const city::pb::Line& message) {
  std::vector<Vec2> line;
  for (int index = 0; index + 1 < message.points_size(); index += 2)
    line.push_back({message.points(index), message.points(index + 1)});
  return line;
}

void write_segments(const std::vector<Segment>& segments, auto& entries) {
  for (const Segment& segment : segments) {
    city::pb::Segment& entry = *entries.Add();
    entry.set_name(segment.name);
    write_line(segment.line, *entry.mutable_line());
    entry.set_region(raw(segment.region));
  }
}

std::vector<Segment> segments_in(const auto& entries) {
  std::vector<Segment> segments;
  segments.reserve(entries.size());
  for (const city::pb::Segment& entry : entries)
    segments.push_back({entry.name(), line_in(entry.line()), static_cast<RegionId>(entry.region())});
  return segments;
}

}  // namespace

city::pb::CityPlan to_message(const CityPlan& plan) {
  city::pb::CityPlan message;
  message.set_origin_lat(plan.origin.lat);
  message.set_origin_lon(plan.origin.lon);
  message.set_region_count(plan.region_count);
  write_segments(plan.segments, *message.mutable_segments());
  write_segments(plan.other_segments, *message.mutable_other_segments());
  for (const Building& building : plan.buildings) {
    city::pb::Building& entry = *message.add_buildings();
    for (const auto& ring : building.rings) write_line(ring, *entry.add_rings());
  }
  for (const Barrier& barrier : plan.barriers) {
    city::pb::Barrier& entry = *message.add_barriers();
    write_line(barrier.line, *entry.mutable_line());
    entry.set_height_m(barrier.height_m);
    entry.set_level(barrier.level);
  }
  for (const Way& way : plan.ways) {
    city::pb::Way& entry = *message.add_ways();
    write_line(way.line, *entry.mutable_line());
    entry.set_width_m(way.width_m);
    entry.set_level(way.level);
    entry.set_passage(way.passage);
  }
  return message;
}

CityPlan from_message(const city::pb::CityPlan& message) {
  CityPlan plan{.origin = {message.origin_lat(), message.origin_lon()},
                .region_count = static_cast<std::uint16_t>(message.region_count())};
  plan.segments = segments_in(message.segments());
  plan.other_segments = segments_in(message.other_segments());
  for (const city::pb::Building& entry : message.buildings()) {
    Building& building = plan.buildings.emplace_back();
    for (const city::pb::Line& ring : entry.rings()) building.rings.push_back(line_in(ring));
  }
  for (const city::pb::Barrier& entry : message.barriers())
    plan.barriers.push_back(
        {line_in(entry.line()), entry.height_m(), static_cast<std::int8_t>(entry.level())});
  for (const city::pb::Way& entry : message.ways()) {
    plan.ways.push_back(
        {line_in(entry.line()), entry.width_m(), static_cast<std::int8_t>(entry.level()), entry.passage()});
  }
  return plan;
}

}  // namespace harborline

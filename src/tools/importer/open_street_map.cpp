#include "importer/open_street_map.h"

#include <fmt/format.h>

#include <algorithm>

#include "city/car_parks.h"
#include "city/levels.h"
#include "city/tags.h"

namespace harborline::importer {
namespace {

bool is_road(const Feature& feature) {
  return tag_is(feature, "highway",
                {"motorway", "motorway_link", "trunk", "trunk_link", "primary", "primary_link", "secondary",
                 "secondary_link", "tertiary", "tertiary_link", "unclassified", "residential",
                 "living_street", "service", "busway", "road"}) &&
         !tag_is(feature, "service", {"driveway", "parking_aisle", "drive-through"}) &&
         !tag_is(feature, "area", {"yes"});
}

// It is no segment, but road users on it may be seen or may report. Nobody in a foot tunnel or on a railway
// does either.
bool is_other_way(const Feature& feature) {
  return tag_is(feature, "railway", {"tram"}) ||
         (has_tag(feature, "bridge") &&
          tag_is(feature, "highway", {"footway", "cycleway", "path", "steps", "pedestrian"}));
}

// It is no segment either, but vehicles drive on it.
bool is_lesser_way(const Feature& feature) {
  return tag_is(feature, "highway", {"service", "track"}) && !is_road(feature) &&
         !tag_is(feature, "area", {"yes"});
}

bool is_building(const Feature& feature) {
  return has_tag(feature, "building") || tag_is(feature, "man_made", {"storage_tank", "silo", "gasometer"});
}

// Seven decimals are OpenStreetMap's own precision.
std::string junction_at(LatLon place) { return fmt::format("{:.7f},{:.7f}", place.lat, place.lon); }

// Exporters differ in where they put the way's id. With none, its middle point is the next most lasting name.
std::string id_of(const Feature& feature, const GeoLine& line) {
  for (const std::string& id : {tag(feature, "@id"), tag(feature, "osm_id"), feature.id}) {
    if (!id.empty()) return id;
  }
  return junction_at(line[line.size() / 2]);
}

}  // namespace

StreetMap read_open_street_map(std::string_view geojson, std::string_view source) {
  const std::vector<Feature> features = parse_features(geojson, source).features;
  std::vector<Feature> roads;
  std::ranges::copy_if(features, std::back_inserter(roads), is_road);
  StreetMap map{.plan = {.origin = centre_of(roads)}};
  const Plane plane(map.plan.origin);
  for (const Feature& road : roads) {
    for (const GeoLine& line : road.lines) {
      map.streets.push_back(
          {id_of(road, line), on_plane(line, plane), junction_at(line.front()), junction_at(line.back())});
    }
  }
  for (const Feature& feature : features) {
    if (is_road(feature) || is_other_way(feature)) append_ways(feature, plane, map.plan.ways);
    if (is_barrier(feature)) append_barriers(feature, plane, map.plan.barriers);
    if (is_building(feature)) append_buildings(feature, plane, map.plan.buildings);
  }
  std::vector<Way> indoors;  // However short, these are no bridges over a ditch.
  for (const Feature& feature : features) {
    if (is_lesser_way(feature))
      append_ways(feature, plane, has_tag(feature, "bridge") ? map.plan.ways : indoors);
    append_decks(feature, plane, indoors);
  }
  const auto is_raised = [](const Way& way) { return way.level > 0; };
  std::ranges::remove_copy_if(indoors, std::back_inserter(map.plan.ways), is_raised);
  ground_short_bridges(map.plan.ways);
  std::ranges::copy_if(indoors, std::back_inserter(map.plan.ways), is_raised);
  return map;
}

}  // namespace harborline::importer

#include "importer/open_street_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "city/car_parks.h"
#include "city/levels.h"
#include "city/structures.h"

namespace harborline::importer {
namespace {

// Of ways that were joined into one, any may be a road.
bool is_road(const Feature& feature) {
  const Tags& tags = feature.tags;
  const bool is_street =
      tags.is_any("highway", {"motorway", "motorway_link", "trunk", "trunk_link", "primary", "primary_link",
                              "secondary", "secondary_link", "tertiary", "tertiary_link", "unclassified",
                              "residential", "living_street", "busway", "road"});
  const bool is_service_road = tags.is_any("highway", {"service"}) &&
                               !tags.is_only("service", {"driveway", "parking_aisle", "drive-through"});
  return (is_street || is_service_road) && !tags.is_only("area", {"yes"});
}

// It is no segment, but road users on it may be seen or may report. Nobody in a foot tunnel or on a railway
// does either.
bool is_other_way(const Feature& feature) {
  return feature.tags.is_any("railway", {"tram"}) ||
         (feature.tags.has("bridge") &&
          feature.tags.is_any("highway", {"footway", "cycleway", "path", "steps", "pedestrian"}));
}

// It is no segment either, but vehicles drive on it.
bool is_lesser_way(const Feature& feature) {
  return feature.tags.is_any("highway", {"service", "track"}) && !is_road(feature) &&
         !feature.tags.is_any("area", {"yes"});
}

// Its first tag of those that say what a thing is.
std::string kind_of(const Feature& feature) {
  const Tags& tags = feature.tags;
  for (const char* key : {"service", "highway", "building", "railway", "waterway", "landuse", "leisure",
                          "amenity", "natural", "man_made"}) {
    if (tags.has(key)) return fmt::format("{}={}", key, tags.text(key));
  }
  return "no known tag";
}

// Some programs give a closed way as a line, and some as both a line and a polygon.
std::vector<Feature> buildings_among(std::span<const Feature> features, const Plane& plane,
                                     Account& account) {
  const auto box_of = [&](const GeoLine& ring) {
    Bounds box;
    for (const Vec2 corner : on_plane(ring, plane)) box.add(corner);
    return std::array{box.low.x, box.low.y, box.high.x, box.high.y};
  };
  std::vector<Feature> buildings;
  std::ranges::copy_if(features, std::back_inserter(buildings), is_building);
  std::set<std::array<float, 4>> outlined;
  for (const Feature& building : buildings) {
    for (const GeoPolygon& polygon : building.polygons) {
      for (const GeoLine& ring : polygon) outlined.insert(box_of(ring));
    }
  }
  for (Feature& building : buildings) {
    for (const GeoLine& line : building.lines) {
      if (line.front() != line.back()) {
        account.note("buildings whose outline is not closed are left out", building.label);
      } else if (outlined.insert(box_of(line)).second) {
        building.polygons.push_back({line});
      }
    }
  }
  return buildings;
}

void note_if_left_out(const Feature& feature, Account& account) {
  if (feature.lines.empty() && feature.polygons.empty())
    return account.note("points are left out", kind_of(feature));
  if (is_barrier(feature) || is_building(feature)) return;
  if (!feature.lines.empty() && !is_road(feature))
    account.note("lines that are no roads for motor traffic make no segments", kind_of(feature));
  if (!feature.polygons.empty()) account.note("areas that are no buildings are left out", kind_of(feature));
}

// Seven decimals are OpenStreetMap's own precision.
std::string junction_at(LatLon place) { return fmt::format("{:.7f},{:.7f}", place.lat, place.lon); }

// Exporters differ in where they put the way's id. With none, its middle point is the next most lasting name.
std::string id_of(const Feature& feature, const GeoLine& line) {
  for (const std::string& id : {feature.tags.text("@id"), feature.tags.text("osm_id"), feature.id}) {
    if (!id.empty()) return id;
  }
  return junction_at(line[line.size() / 2]);
}

}  // namespace

StreetMap read_open_street_map(std::string_view geojson, std::string_view source, Account& account) {
  const std::vector<Feature> features = parse_features(geojson, source, account).features;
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
  std::vector<Way> streets;  // A service road may well run into a building.
  for (const Feature& feature : features) {
    note_if_left_out(feature, account);
    const auto known = std::ssize(map.plan.ways);
    if (is_road(feature) || is_other_way(feature)) append_ways(feature, plane, map.plan.ways, account);
    if (is_road(feature) && !feature.tags.is_any("highway", {"service"}))
      streets.insert(streets.end(), map.plan.ways.begin() + known, map.plan.ways.end());
    if (is_barrier(feature)) append_barriers(feature, plane, map.plan.barriers, account);
  }
  map.plan.buildings = buildings_of(buildings_among(features, plane, account), streets, plane, account);
  std::vector<Way> indoors;  // However short, these are no bridges over a ditch.
  for (const Feature& feature : features) {
    if (is_lesser_way(feature))
      append_ways(feature, plane, feature.tags.has("bridge") ? map.plan.ways : indoors, account);
    append_decks(feature, plane, indoors);
  }
  const auto is_raised = [](const Way& way) { return way.level > 0; };
  std::ranges::remove_copy_if(indoors, std::back_inserter(map.plan.ways), is_raised);
  ground_short_bridges(map.plan.ways);
  std::ranges::copy_if(indoors, std::back_inserter(map.plan.ways), is_raised);
  return map;
}

}  // namespace harborline::importer

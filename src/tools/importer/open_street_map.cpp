#include "importer/open_street_map.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/contains.h"
#include "city/geojson.h"

namespace harborline::importer {
namespace {

std::string property(const Feature& feature, const char* key) {
  const auto found = feature.properties.find(key);
  return found == feature.properties.end() ? "" : found->second;
}

// ogr2ogr packs most tags into one property, as "key"=>"value" pairs.
std::string tag(const Feature& feature, const char* key) {
  if (std::string value = property(feature, key); !value.empty()) return value;
  const std::string packed = property(feature, "other_tags");
  const std::string opening = fmt::format(R"("{}"=>")", key);
  const std::size_t found = packed.find(opening);
  if (found == std::string::npos) return "";
  const std::size_t start = found + opening.size();
  return packed.substr(start, packed.find('"', start) - start);
}

bool tag_is(const Feature& feature, const char* key, std::initializer_list<std::string_view> values) {
  return contains(values, absl::AsciiStrToLower(tag(feature, key)));
}

bool is_road(const Feature& feature) {
  return tag_is(feature, "highway",
                {"motorway", "motorway_link", "trunk", "trunk_link", "primary", "primary_link", "secondary",
                 "secondary_link", "tertiary", "tertiary_link", "unclassified", "residential",
                 "living_street", "service", "busway", "road"}) &&
         !tag_is(feature, "service", {"driveway", "parking_aisle", "drive-through"}) &&
         !tag_is(feature, "area", {"yes"});
}

// A canopy or a cellar blocks nobody's view.
bool is_building(const Feature& feature) {
  return !tag_is(feature, "building", {"", "no", "false", "roof", "carport", "bridge"}) &&
         !tag_is(feature, "location", {"underground"}) && !tag(feature, "layer").starts_with('-');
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
  std::vector<Feature> features = parse_features(geojson, source).features;
  for (Feature& feature : features) {
    if (!is_road(feature)) feature.lines.clear();
  }
  StreetMap map{.origin = centre_of(features)};
  const Plane plane(map.origin);
  for (const Feature& feature : features) {
    for (const GeoLine& line : feature.lines) {
      map.streets.push_back(
          {id_of(feature, line), on_plane(line, plane), junction_at(line.front()), junction_at(line.back())});
    }
    if (is_building(feature)) append_buildings(feature, plane, map.buildings);
  }
  return map;
}

}  // namespace harborline::importer

#include "city/city_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/file.h"
#include "city/geojson.h"

namespace harborline {
namespace {

// Eight decimals are about a millimetre.
std::string coordinates_of(std::span<const Vec2> points, const Plane& plane) {
  std::vector<std::string> positions;
  for (const Vec2 point : points) {
    const LatLon place = plane.to_lat_lon(point);
    positions.push_back(fmt::format("[{:.8f},{:.8f}]", place.lon, place.lat));
  }
  return fmt::format("[{}]", fmt::join(positions, ","));
}

std::string feature_of(const Segment& segment, const Plane& plane) {
  return fmt::format(
      R"({{"type":"Feature","properties":{{"id":{}}},"geometry":{{"type":"LineString","coordinates":{}}}}})",
      nlohmann::json(segment.name).dump(), coordinates_of(segment.line, plane));
}

std::string feature_of(const Building& building, const Plane& plane) {
  std::vector<std::string> rings;
  for (std::vector<Vec2> ring : building.rings) {
    if (!ring.empty()) ring.push_back(ring.front());
    rings.push_back(coordinates_of(ring, plane));
  }
  return fmt::format(
      R"({{"type":"Feature","properties":{{}},"geometry":{{"type":"Polygon","coordinates":[{}]}}}})",
      fmt::join(rings, ","));
}

}  // namespace

void number_repeated_names(std::vector<Segment>& segments) {
  absl::flat_hash_set<std::string> taken;
  for (const Segment& segment : segments) taken.insert(segment.name);
  absl::flat_hash_map<std::string, int> uses;
  for (Segment& segment : segments) {
    int& count = uses[segment.name];
    if (++count == 1) continue;
    while (!taken.insert(fmt::format("{}#{}", segment.name, count)).second) ++count;
    segment.name = fmt::format("{}#{}", segment.name, count);
  }
}

City parse_city(std::string_view geojson, std::string_view source) {
  const std::vector<Feature> features = parse_features(geojson, source);
  const Plane plane(centre_of(features));
  std::vector<Segment> segments;
  std::vector<Building> buildings;
  for (std::size_t index = 0; index < features.size(); ++index) {
    const Feature& feature = features[index];
    const std::string name = feature.id.empty() ? std::to_string(index) : feature.id;
    for (const GeoLine& line : feature.lines) segments.push_back({name, on_plane(line, plane)});
    append_buildings(feature, plane, buildings);
  }
  number_repeated_names(segments);
  try {
    return {plane.origin(), std::move(segments), std::move(buildings)};
  } catch (const Error& error) {
    throw Error("{}: {}", source, error.what());
  }
}

City read_city(const std::filesystem::path& path) {
  InputFile file(path);
  return parse_city(file.read_all(kMaxMapFileBytes), file.name());
}

std::string to_geojson(const City& city) {
  std::vector<std::string> features;
  for (const Segment& segment : city.segments()) {
    if (!segment.retired()) features.push_back(feature_of(segment, city.plane()));
  }
  for (const Building& building : city.buildings()) features.push_back(feature_of(building, city.plane()));
  return fmt::format("{{\"type\":\"FeatureCollection\",\"features\":[\n{}\n]}}\n",
                     fmt::join(features, ",\n"));
}

void write_city(const City& city, const std::filesystem::path& path) {
  OutputFile file(path);
  file.write(to_geojson(city));
  file.flush();
}

}  // namespace harborline

#include "city/city_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "base/error.h"
#include "base/file.h"
#include "base/whole_output.h"
#include "base/wide_text.h"
#include "city/car_parks.h"
#include "city/structures.h"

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

std::string line_feature(std::string_view properties, std::span<const Vec2> line, const Plane& plane) {
  return fmt::format(
      R"({{"type":"Feature","properties":{{{}}},"geometry":{{"type":"LineString","coordinates":{}}}}})",
      properties, coordinates_of(line, plane));
}

std::string feature_of(const Segment& segment, const Plane& plane) {
  return line_feature(fmt::format(R"("id":{},"harborline_region":{})", nlohmann::json(segment.name).dump(),
                                  raw(segment.region)),
                      segment.line, plane);
}

std::string feature_of(const Barrier& barrier, const Plane& plane) {
  return line_feature(
      fmt::format(R"("barrier":"wall","height":{},"layer":{})", barrier.height_m, barrier.level),
      barrier.line, plane);
}

std::string feature_of(const Way& way, const Plane& plane) {
  return line_feature(
      fmt::format(R"("layer":{},"width":{},"covered":{})", way.level, way.width_m, way.passage), way.line,
      plane);
}

// Other programs take every line among the features for a road segment, so these have lists of their own.
std::string list_of(std::string_view name, const auto& items, const Plane& plane) {
  if (items.empty()) return "";
  std::vector<std::string> features;
  features.reserve(items.size());
  for (const auto& item : items) features.push_back(feature_of(item, plane));
  return fmt::format(",\"{}\":[\n{}\n]", name, fmt::join(features, ",\n"));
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

RegionId region_of(const Feature& feature) {
  const std::string given = feature.tags.text("harborline_region");
  if (given.empty()) return kNoRegion;
  double number = 0;
  if (!absl::SimpleAtod(given, &number) || !(number >= 0 && number < raw(kNoRegion)) ||
      number != std::floor(number)) {
    throw Error("harborline_region '{:.40}' is not a whole number under {}", given, raw(kNoRegion));
  }
  return static_cast<RegionId>(static_cast<std::uint16_t>(number));
}

// Closes the gaps in the regions' numbers.
City with_given_regions(CityPlan plan) {
  std::map<RegionId, RegionId> numbers;
  for (const Segment& segment : plan.segments) numbers[segment.region];
  for (auto& [given, closed] : numbers) closed = RegionId{plan.region_count++};
  for (Segment& segment : plan.segments) segment.region = numbers[segment.region];
  return City(std::move(plan));
}

City city_of(FeatureCollection collection, Account& account) {
  CityPlan plan{.origin = collection.origin.value_or(centre_of(collection.features))};
  const Plane plane(plan.origin);
  for (std::size_t index = 0; index < collection.features.size(); ++index) {
    const Feature& feature = collection.features[index];
    if (is_barrier(feature)) {
      append_barriers(feature, plane, plan.barriers, account);
      continue;
    }
    const std::string name = feature.id.empty() ? std::to_string(index) : feature.id;
    for (const GeoLine& line : feature.lines)
      plan.segments.push_back({name, on_plane(line, plane), region_of(feature)});
    append_ways(feature, plane, plan.ways, account);
  }
  std::erase_if(collection.features, is_barrier);
  plan.buildings = buildings_of(collection.features, plan.ways, plane, account);
  ground_short_bridges(plan.ways);
  for (const Feature& feature : collection.features) append_decks(feature, plane, plan.ways);
  plan.ways = ways_that_matter(std::move(plan.ways));
  for (const Feature& feature : collection.barriers) append_barriers(feature, plane, plan.barriers, account);
  for (const Feature& feature : collection.ways) append_ways(feature, plane, plan.ways, account);
  number_repeated_names(plan.segments);
  if (!contains(plan.segments, kNoRegion, &Segment::region)) return with_given_regions(std::move(plan));
  return City::with_own_regions(std::move(plan));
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
  Account account;
  FeatureCollection collection = parse_features(geojson, source, account);
  try {
    City city = city_of(std::move(collection), account);
    fmt::print(stderr, "{}", account.text(source));
    return city;
  } catch (const Error& error) {
    throw Error("{}: {}", source, error.what());
  }
}

City read_city(const std::filesystem::path& path) {
  InputFile file(path);
  return parse_city(read_text(file, kMaxMapFileBytes), file.name());
}

std::string to_geojson(const City& city) {
  std::vector<std::string> features;
  for (const Segment& segment : city.segments()) {
    if (!segment.retired()) features.push_back(feature_of(segment, city.plane()));
  }
  for (const Building& building : city.buildings()) features.push_back(feature_of(building, city.plane()));
  const LatLon origin = city.plane().origin();
  return fmt::format(R"({{"type":"FeatureCollection","harborline_origin":[{},{}],"features":[)"
                     "\n{}\n]{}{}}}\n",
                     origin.lon, origin.lat, fmt::join(features, ",\n"),
                     list_of("harborline_barriers", city.plan().barriers, city.plane()),
                     list_of("harborline_ways", city.plan().ways, city.plane()));
}

void write_city(const City& city, const std::filesystem::path& path) {
  write_whole_output(path, to_geojson(city));
}

}  // namespace harborline

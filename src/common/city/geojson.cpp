#include "city/geojson.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "base/error.h"
#include "base/wgs84.h"
#include "base/wide_text.h"

namespace harborline {
namespace {

using nlohmann::json;

const json& member(const json& object, const char* key) {
  static const json kAbsent;
  const auto found = object.find(key);
  return found == object.end() ? kAbsent : *found;
}

std::string type_of(const json& object) {
  const json& type = member(object, "type");
  return type.is_string() ? absl::AsciiStrToLower(type.get_ref<const std::string&>()) : "";
}

// Empty for null, lists and objects.
std::string text_of(const json& value) {
  if (value.is_string()) return value.get<std::string>();
  return value.is_number() || value.is_boolean() ? value.dump() : "";
}

// Longitude and latitude on WGS84, or on a datum that is within about two metres of it, by OGC's or EPSG's
// code.
constexpr std::string_view kLikeWgs84[] = {"crs84", "crs84h", "crs83", "84",   "wgs84", "3824", "4148",
                                           "4151",  "4152",   "4167",  "4171", "4258",  "4269", "4283",
                                           "4326",  "4490",   "4617",  "4619", "4674",  "4737", "4937",
                                           "4979",  "6318",   "6668",  "6706", "7844"};

// GeoJSON's first edition lets any object name its system, and ogr2ogr, QGIS and PostGIS still do.
void require_wgs84(const json& object) {
  const json& crs = member(object, "crs");
  if (crs.is_null()) return;
  std::string name = text_of(crs);
  for (const char* key : {"name", "code", "urn", "href"}) {
    if (name.empty()) name = text_of(member(member(crs, "properties"), key));
  }
  // It is "EPSG:4326", a URN or a URL, and has the code between such marks.
  const std::vector<std::string> words = absl::StrSplit(absl::AsciiStrToLower(name), absl::ByAnyChar(":/#"));
  if (std::ranges::any_of(words, [](const std::string& word) { return contains(kLikeWgs84, word); })) return;
  throw Error(
      "its \"crs\", {:?}, is not known to be longitude and latitude on WGS84. Convert it: ogr2ogr -t_srs "
      "EPSG:4326 "
      "wgs84.geojson FILE",
      name.substr(0, 80));
}

const json& as_list(const json& value) {
  if (!value.is_array()) throw Error("its coordinates are missing, or are not nested as its type needs");
  return value;
}

LatLon read_position(const json& position) {
  if (as_list(position).size() < 2 || !position[0].is_number() || !position[1].is_number()) {
    throw Error("a position is not [longitude, latitude]");
  }
  const LatLon place{position[1].get<double>(), position[0].get<double>()};
  if (!is_wgs84(place)) {
    throw Error("[{}, {}] is not a WGS84 [longitude, latitude]", place.lon, place.lat);
  }
  return place;
}

GeoLine read_positions(const json& positions) {
  GeoLine line;
  for (const json& position : as_list(positions)) line.push_back(read_position(position));
  return line;
}

void add_line(const json& positions, Feature& feature) {
  GeoLine line = read_positions(positions);
  if (line.empty()) return;
  if (line.size() == 1) throw Error("a line has only one point");
  if (!feature.lines.empty() && feature.lines.back().back() == line.front()) {
    feature.lines.back().insert(feature.lines.back().end(), line.begin() + 1, line.end());
  } else {
    feature.lines.push_back(std::move(line));
  }
}

void add_polygon(const json& rings, Feature& feature) {
  GeoPolygon& polygon = feature.polygons.emplace_back();
  for (const json& ring : as_list(rings)) polygon.push_back(read_positions(ring));
}

void add_geometry(const json& geometry, Feature& feature) {
  require_wgs84(geometry);
  const std::string type = type_of(geometry);
  const json& coordinates = member(geometry, "coordinates");
  if (type == "linestring") {
    add_line(coordinates, feature);
  } else if (type == "multilinestring") {
    for (const json& line : as_list(coordinates)) add_line(line, feature);
  } else if (type == "polygon") {
    add_polygon(coordinates, feature);
  } else if (type == "multipolygon") {
    for (const json& polygon : as_list(coordinates)) add_polygon(polygon, feature);
  } else if (type != "point" && type != "multipoint" && !geometry.is_null()) {
    throw Error("its geometry is not a point, a line or a polygon");
  }
}

Feature read_feature(const json& source, Account& account) {
  require_wgs84(source);
  if (!source.contains("geometry")) throw Error("it has no \"geometry\"");
  Feature feature;
  const json& properties = member(source, "properties");
  feature.tags = Tags(properties, account);
  feature.id = text_of(member(properties, "id"));
  if (feature.id.empty()) feature.id = text_of(member(source, "id"));

  const json& geometry = member(source, "geometry");
  if (type_of(geometry) == "geometrycollection") {
    for (const json& part : member(geometry, "geometries")) add_geometry(part, feature);
  } else {
    add_geometry(geometry, feature);
  }
  return feature;
}

std::vector<Feature> read_features(const json& list, std::string_view source, std::string_view noun,
                                   Account& account) {
  std::vector<Feature> features;
  for (const json& feature : list) {
    try {
      Feature read = read_feature(feature, account);
      read.label = read.id.empty() ? fmt::format("{} {}", noun, features.size()) : read.id;
      features.push_back(std::move(read));
    } catch (const Error& error) {
      throw Error("{}: {} {}: {}", source, noun, features.size(), error.what());
    }
  }
  return features;
}

json parse_json(std::string_view text, std::string_view source) {
  require_plain_text(text, source);
  try {
    return json::parse(text);
  } catch (const json::exception& error) {
    const std::string_view what = error.what();  // After the library's own code comes the line and the cause.
    throw Error("{}: {:.200}", source, what.substr(what.find(']') + 2));
  }
}

// In a GeoJSON text sequence each feature follows this character, or else has a line to itself.
constexpr char kRecordSeparator = '\x1e';

std::vector<absl::string_view> records_of(absl::string_view text) {
  absl::ConsumePrefix(&text, "\xef\xbb\xbf");
  text = absl::StripAsciiWhitespace(text);
  const std::size_t line_end = text.find('\n');
  const bool is_separated = !text.empty() && text.front() == kRecordSeparator;
  if (!is_separated && (line_end == std::string_view::npos ||
                        type_of(json::parse(text.substr(0, line_end), nullptr, false)) != "feature"))
    return {};
  return absl::StrSplit(text, is_separated ? kRecordSeparator : '\n', absl::SkipWhitespace());
}

}  // namespace

FeatureCollection parse_features(std::string_view text, std::string_view source, Account& account) {
  if (const auto records = records_of({text.data(), text.size()}); !records.empty()) {
    json list = json::array();
    for (const absl::string_view record : records)
      list.push_back(
          parse_json({record.data(), record.size()}, fmt::format("{}: feature {}", source, list.size())));
    return {.features = read_features(list, source, "feature", account)};
  }
  const json document = parse_json(text, source);
  const json& list = member(document, "features");
  if (!list.is_array())
    throw Error("{}: not a GeoJSON FeatureCollection: it has no \"features\" list", source);
  try {
    require_wgs84(document);
  } catch (const Error& error) {
    throw Error("{}: {}", source, error.what());
  }
  FeatureCollection collection{
      read_features(list, source, "feature", account),
      read_features(member(document, "harborline_barriers"), source, "barrier", account),
      read_features(member(document, "harborline_ways"), source, "way", account)};
  try {
    if (const json& origin = member(document, "harborline_origin"); !origin.is_null())
      collection.origin = read_position(origin);
  } catch (const Error& error) {
    throw Error("{}: harborline_origin: {}", source, error.what());
  }
  return collection;
}

LatLon centre_of(const std::vector<Feature>& features) {
  const auto first =
      std::ranges::find_if(features, [](const Feature& feature) { return !feature.lines.empty(); });
  if (first == features.end()) return {};
  const LatLon anchor = first->lines.front().front();
  LatLon low = anchor;
  LatLon high = anchor;
  for (const Feature& feature : features) {
    for (const GeoLine& line : feature.lines) {
      for (const LatLon place : line) {
        // A city may straddle the 180th meridian.
        const double lon = anchor.lon + std::remainder(place.lon - anchor.lon, 360);
        low = {std::min(low.lat, place.lat), std::min(low.lon, lon)};
        high = {std::max(high.lat, place.lat), std::max(high.lon, lon)};
      }
    }
  }
  return {(low.lat + high.lat) / 2, std::remainder((low.lon + high.lon) / 2, 360)};
}

std::vector<Vec2> on_plane(const GeoLine& line, const Plane& plane) {
  std::vector<Vec2> points;
  points.reserve(line.size());
  for (const LatLon place : line) points.push_back(plane.to_plane(place));
  return points;
}

}  // namespace harborline

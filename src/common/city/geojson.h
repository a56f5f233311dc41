// The lines and polygons of a GeoJSON file, before anything is known of what they stand for.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "city/plan.h"
#include "city/plane.h"

namespace harborline {

using GeoLine = std::vector<LatLon>;
using GeoPolygon = std::vector<GeoLine>;

struct Feature {
  std::string id;                                 // `properties.id`, else its own `id`, else empty.
  std::map<std::string, std::string> properties;  // As text, by lower-case key, with those under `tags`.
  std::vector<GeoLine> lines;                     // Each has two or more points.
  std::vector<GeoPolygon> polygons;
};

struct FeatureCollection {
  std::vector<Feature> features;
  std::vector<Feature> barriers;  // From `harborline_barriers`.
  std::vector<Feature> ways;      // From `harborline_ways`.
  std::optional<LatLon> origin;   // From `harborline_origin`.
};

// Throws Error, naming `source` and the line or the feature.
FeatureCollection parse_features(std::string_view text, std::string_view source);

// The middle of the box around the features' lines.
LatLon centre_of(const std::vector<Feature>& features);

std::vector<Vec2> on_plane(const GeoLine& line, const Plane& plane);

}  // namespace harborline

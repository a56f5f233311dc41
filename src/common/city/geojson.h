// The lines and polygons of a GeoJSON file, before anything is known of what they stand for.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "city/plan.h"
#include "city/plane.h"
#include "city/tags.h"

namespace harborline {

using GeoLine = std::vector<LatLon>;
using GeoPolygon = std::vector<GeoLine>;

struct Feature {
  std::string id;     // `properties.id`, else its own `id`, else empty.
  std::string label;  // For messages: its id, else its place in the file.
  Tags tags;
  std::vector<GeoLine> lines;  // Each has two or more points.
  std::vector<GeoPolygon> polygons;
};

struct FeatureCollection {
  std::vector<Feature> features;
  std::vector<Feature> barriers;  // From `harborline_barriers`.
  std::vector<Feature> ways;      // From `harborline_ways`.
  std::optional<LatLon> origin;   // From `harborline_origin`.
};

// Throws Error, naming `source` and the line or the feature, as it does if a `crs` is not WGS84.
FeatureCollection parse_features(std::string_view text, std::string_view source, Account& account);

// The middle of the box around the features' lines.
LatLon centre_of(const std::vector<Feature>& features);

std::vector<Vec2> on_plane(const GeoLine& line, const Plane& plane);

}  // namespace harborline

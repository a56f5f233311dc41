// What OpenStreetMap's tags say of a feature. Raw exports and city files are read by the same rules.
#pragma once

#include "city/geojson.h"

namespace harborline {

// Empty if absent.
std::string tag(const Feature& feature, const char* key);
// In any letter case.
bool tag_is(const Feature& feature, const char* key, std::initializer_list<std::string_view> values);
// Present, and not a word for "no".
bool has_tag(const Feature& feature, const char* key);

// A wall, a fence, a kerb or the like, whether or not it blocks a view.
bool is_barrier(const Feature& feature);
// Appends its lines and outlines, unless a sensor sees through it or over it.
void append_barriers(const Feature& feature, const Plane& plane, std::vector<Barrier>& out);

// Appends each polygon that has three corners or more, unless it is a roof, or is above or below the street.
void append_buildings(const Feature& feature, const Plane& plane, std::vector<Building>& out);

// Appends each of its lines, with its level and width.
void append_ways(const Feature& feature, const Plane& plane, std::vector<Way>& out);

}  // namespace harborline

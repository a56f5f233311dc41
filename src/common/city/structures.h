// What OpenStreetMap's tags make of a feature. Raw exports and city files are read by the same rules, and
// each function notes what it leaves out or guesses.
#pragma once

#include <span>

#include "city/geojson.h"

namespace harborline {

bool is_building(const Feature& feature);

// A wall, a fence, a kerb or the like, whether or not it blocks a view.
bool is_barrier(const Feature& feature);
// Appends its lines and outlines, unless a sensor sees through it or over it.
void append_barriers(const Feature& feature, const Plane& plane, std::vector<Barrier>& out, Account& account);

// Appends each of its lines with its width, once for each level that it may be on. One off the ground comes
// first.
void append_ways(const Feature& feature, const Plane& plane, std::vector<Way>& out, Account& account);

// The features' polygons that have three corners or more, but for roofs, and what is above or below the
// street. `streets` settle that where tags don't, and have the levels of their own tags.
std::vector<Building> buildings_of(std::span<const Feature> features, std::span<const Way> streets,
                                   const Plane& plane, Account& account);

}  // namespace harborline

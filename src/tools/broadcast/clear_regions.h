// A scene's clear ground, as a CPM's perception regions.
#pragma once

#include "model/scene_ground.h"
#include "v2x/cpm.h"

namespace harborline::broadcast {

// Rectangles of clear cells, with those that add most first. They may overlap. A CPM can place none farther
// than 327 m from its `reference`, where true north has the heading `north_deg`.
v2x::cpm::Regions clear_regions(const SceneGround& ground, Vec2 reference, float north_deg, std::size_t most);

}  // namespace harborline::broadcast

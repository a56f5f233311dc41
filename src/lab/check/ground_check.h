// Holds a scene's ground against the scene itself, and against what was really there.
#pragma once

#include "check/segment_map.h"
#include "check/summary.h"

namespace harborline::check {

// Why no scene may have the ground that this one has, or nothing.
std::optional<std::string> fault_in_ground(const SceneRecord& record);

// Counts the true objects of the scene's segment, by whether their centres are on clear ground. The scene
// must have ground. `objects` are as of `time`.
void score_ground(const Scene& scene, std::span<const TrueObject> objects, WallTime time,
                  SegmentMap& segments, Accuracy& accuracy);

}  // namespace harborline::check

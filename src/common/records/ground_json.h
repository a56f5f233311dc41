// A scene's `ground`, as logs and the gateway's JSON spell it.
#pragma once

#include "model/scene_ground.h"
#include "records/placed.h"

namespace harborline::records {

// Appends the field, with the comma before it. The grid is the least that holds every count above zero, but
// has at least one cell.
void append_ground(const SceneGround& ground, const Plane& plane, std::string& out);
// Throws Error, naming the field.
SceneGround read_ground(const Field& field, const Plane& plane);

}  // namespace harborline::records

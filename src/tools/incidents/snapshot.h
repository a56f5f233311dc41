#pragma once

#include "city/city.h"
#include "model/records.h"

namespace harborline::incidents {

struct PlacedObject {
  const SceneObject* object = nullptr;
  const SceneRecord* record = nullptr;  // That it is taken from.
  std::optional<SegmentId> segment;     // That it belongs to. Nothing off the map.
};

// Each object once, in order of id, from the first scene of each segment. The scenes are in order of time,
// and of about one moment.
std::vector<PlacedObject> snapshot_of(std::span<const SceneRecord> scenes, const City& city);

}  // namespace harborline::incidents

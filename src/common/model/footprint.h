// The ground that an object covers.
#pragma once

#include <algorithm>

#include "model/family.h"
#include "model/report.h"

namespace harborline {

// Areas overlap by more than half of a car, so anything smaller is placed by its centre alone.
inline bool is_extensive(Size size) { return std::max(size.length, size.width) >= kLongestCarM; }

struct Footprint {
  Vec2 centre;
  Vec2 axis;  // A unit vector along its length. With zero, it may lie any way.
  Size size;

  // Zero inside it.
  float distance_to(Vec2 place) const {
    const Vec2 offset = place - centre;
    const float along_m = axis == Vec2{} ? norm(offset) : std::abs(dot(offset, axis));
    return norm({std::max(along_m - size.length / 2, 0.0F),
                 std::max(std::abs(cross(offset, axis)) - size.width / 2, 0.0F)});
  }

  // How far its ends surely reach beyond the other.
  float overhang_of(const Footprint& other) const {
    const Vec2 half = (axis != Vec2{}         ? axis
                       : other.axis != Vec2{} ? other.axis
                                              : Vec2{1, 0}) *
                      (size.length / 2);
    return std::max(other.distance_to(centre + half), other.distance_to(centre - half));
  }

  // Whether it takes up room for a car where the other has none, so that it is no copy of the other.
  bool outreaches(const Footprint& other) const { return overhang_of(other) > kShortestCarM; }
};

}  // namespace harborline

#include "city/car_parks.h"

#include "city/grid.h"

namespace harborline {
namespace {

// With their verges, ways this wide and this far apart leave no gap. Wider ones spill on to the streets.
constexpr float kWidthM = 3;
constexpr float kSpacingM = 8;
// No car park is longer, and the lattice over a wrong outline would be large.
constexpr float kLongestM = 1000;

Vec2 along_longest_side(std::span<const Vec2> ring) {
  Vec2 longest;
  each_leg(ring, [&](Vec2 from, Vec2 to) {
    if (norm(to - from) > norm(longest)) longest = to - from;
  });
  return longest == Vec2{} ? longest : longest * (1 / norm(longest));
}

// Appends the parts inside the ring of evenly spaced lines that run this way.
void hatch(std::span<const Vec2> ring, Vec2 along, std::vector<Way>& out) {
  const Vec2 across{-along.y, along.x};
  Bounds box;
  for (const Vec2 corner : ring) box.add(Vec2{dot(corner, along), dot(corner, across)});
  if (std::max(box.extent().x, box.extent().y) > kLongestM) return;
  const int lines = static_cast<int>(std::ceil(box.extent().y / kSpacingM));
  for (int line = 0; line < lines; ++line) {
    const float share = (static_cast<float>(line) + 0.5F) / static_cast<float>(lines);
    const Vec2 start = along * (box.low.x - 1) + across * (box.low.y + box.extent().y * share);
    const Vec2 step = along * (box.extent().x + 2);
    std::vector<float> cuts;
    each_leg(ring, [&](Vec2 from, Vec2 to) {
      if (const auto cut = crossing(start, start + step, from, to)) cuts.push_back(*cut);
    });
    std::ranges::sort(cuts);
    for (std::size_t cut = 1; cut < cuts.size(); cut += 2) {
      for (const std::int8_t level : {std::int8_t{0}, std::int8_t{1}})
        out.push_back({{start + step * cuts[cut - 1], start + step * cuts[cut]}, kWidthM, level});
    }
  }
}

}  // namespace

void append_decks(const Feature& feature, const Plane& plane, std::vector<Way>& out) {
  if (!feature.tags.is_any("parking", {"multi-storey", "rooftop"}) &&
      (!feature.tags.is_any("building", {"parking"}) || feature.tags.has("parking")))
    return;
  for (const GeoPolygon& polygon : feature.polygons) {
    if (polygon.empty() || polygon.front().size() < 3) continue;
    std::vector<Vec2> ring = on_plane(polygon.front(), plane);
    ring.push_back(ring.front());
    const Vec2 along = along_longest_side(ring);
    hatch(ring, along, out);
    hatch(ring, {-along.y, along.x}, out);
  }
}

}  // namespace harborline

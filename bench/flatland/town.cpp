#include "flatland/town.h"

#include <fmt/format.h>

namespace harborline::flatland {

Town::Town(Dice& dice)
    : edge(dice.one_of({Edge::kRing, Edge::kWrap, Edge::kUTurn})),
      lanes(dice.one_of({1, 2, 2})),
      block_m(dice.between(90, 150)),
      stub_m(edge == Edge::kRing ? 0 : block_m * 0.8F),
      setback_m(dice.between(1.5F, 6)) {
  const int least = edge == Edge::kRing ? 2 : 1;
  counts = {dice.whole(least + 1, least + 2), dice.whole(least, least + 1)};
  const float built_share = dice.one_of({0.6F, 1.0F, 1.0F});
  const float inset_m = pavement_m() + setback_m;
  for (int column = -1; column < counts[0]; ++column) {
    for (int row = -1; row < counts[1]; ++row) {
      if (!dice.chance(built_share)) continue;
      const Vec2 corner{column * block_m, row * block_m};
      buildings.push_back(
          {corner + Vec2{inset_m, inset_m}, corner + Vec2{block_m - inset_m, block_m - inset_m}});
    }
  }
}

City Town::to_city() const {
  std::vector<Segment> segments;
  for (const int axis : {0, 1}) {
    for (int road = 0; road < roads(axis); ++road) {
      for (int piece = -1; piece < junctions(axis); ++piece) {
        const float from = std::max(-stub_m, piece * block_m);
        const float to = std::min(end_m(axis), (piece + 1) * block_m);
        if (to - from < 1) continue;
        segments.push_back({fmt::format("{}-{}-{}", axis == 0 ? "street" : "avenue", road, piece + 1),
                            {on_axis(axis, from, road * block_m), on_axis(axis, to, road * block_m)}});
      }
    }
  }
  std::vector<Building> outlines;
  outlines.reserve(buildings.size());
  for (const auto& [low, high] : buildings) {
    outlines.emplace_back().rings.push_back({low, {high.x, low.y}, high, {low.x, high.y}});
  }
  return {LatLon{53.54, 9.97}, std::move(segments), std::move(outlines)};
}

}  // namespace harborline::flatland

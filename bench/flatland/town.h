// A grid of straight two-way roads, with a building on most blocks.
#pragma once

#include <array>

#include "city/city.h"
#include "flatland/dice.h"

namespace harborline::flatland {

inline constexpr float kLaneWidthM = 3.5F;

// What traffic does where the map ends. A ring has no dead ends, so it turns at the last junction.
enum class Edge : std::uint8_t { kRing, kWrap, kUTurn };

struct Block {
  Vec2 low;
  Vec2 high;
};

struct Town {
  explicit Town(Dice& dice);

  // Axis 0 runs east and axis 1 north. A road on one axis meets each road of the other in a junction.
  int junctions(int axis) const { return counts[axis]; }
  int roads(int axis) const { return counts[1 - axis]; }
  float end_m(int axis) const { return (counts[axis] - 1) * block_m + stub_m; }
  // Distances from a road's centre line.
  float cycle_lane_m() const { return lanes * kLaneWidthM + 0.6F; }
  float parking_m() const { return cycle_lane_m() + 1.7F; }
  float pavement_m() const { return parking_m() + 2.4F; }

  City to_city() const;

  Edge edge;
  std::array<int, 2> counts{};
  int lanes;  // Each way.
  float block_m;
  float stub_m;  // The road past the last junction.
  float setback_m;
  std::vector<Block> buildings;
};

constexpr Vec2 on_axis(int axis, float along, float across) {
  return axis == 0 ? Vec2{along, across} : Vec2{across, along};
}

}  // namespace harborline::flatland

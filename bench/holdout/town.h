// A small town: an uneven grid of two-way streets, turned to any angle and set anywhere on Earth.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "city/city.h"
#include "holdout/body.h"
#include "holdout/dice.h"

namespace harborline::holdout {

// Distances from a street's centre line. Lanes run outwards: two for motor traffic, then one for cycles.
inline constexpr std::array kLaneOffsetM{1.8F, 5.2F, 7.9F};
inline constexpr int kCycleLane = 2;
inline constexpr float kParkingOffsetM = 9.9F;
inline constexpr float kPavementOffsetM = 12.8F;
inline constexpr float kStopLineM = 16;  // From the middle of a junction.

// Ways out of a junction, clockwise: the next is a right turn.
inline constexpr int kWays = 4;
constexpr int turned(int way, int quarters) { return (way + quarters + kWays) % kWays; }

struct Junction {
  Vec2 position;
  std::array<std::optional<int>, kWays> neighbour;
};

struct Street {
  Vec2 from;
  Vec2 to;
};

struct Town {
  explicit Town(Dice dice);

  float road_km() const;
  // The town as a city file.
  std::string geojson() const;

  Plane plane;
  std::array<Vec2, kWays> ways;
  std::vector<Junction> junctions;
  std::vector<Street> streets;
  std::vector<std::array<Vec2, 4>> buildings;
};

}  // namespace harborline::holdout

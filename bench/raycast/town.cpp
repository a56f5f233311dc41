#include "raycast/town.h"

#include <fmt/format.h>

namespace harborline::raycast {
namespace {

constexpr float kKerbsideM = 3.8F;  // A cycle lane and a row of parked cars.

float kerb_m(int lanes) { return static_cast<float>(lanes) * kLaneWidthM + kKerbsideM; }

}  // namespace

Town::Town(std::uint64_t seed) : city_(lay_out(Dice(seed, 1))) {}

Vec2 Town::place_of(Corner corner, float behind_kerb_m) const {
  const Vec2 centre = node(corner.column, corner.row);
  const Vec2 along_row = unit_of(node(corner.column + corner.column_side, corner.row) - centre);
  const Vec2 along_column = unit_of(node(corner.column, corner.row + corner.row_side) - centre);
  const float slant = 1 / std::abs(cross(along_row, along_column));
  return centre + along_row * (slant * (kerb_m(column_lanes_[corner.column + kRim]) + behind_kerb_m)) +
         along_column * (slant * (kerb_m(row_lanes_[corner.row + kRim]) + behind_kerb_m));
}

City Town::lay_out(Dice dice) {
  const float turn_deg = dice.between(0, 360);
  const Vec2 across = direction_of(turn_deg + dice.between(75, 105)) * dice.between(105, 145);
  const Vec2 up = direction_of(turn_deg) * dice.between(105, 145);
  for (int column = -kRim; column < kColumns + kRim; ++column) {
    for (int row = -kRim; row < kRows + kRim; ++row) {
      nodes_[column + kRim][row + kRim] =
          across * static_cast<float>(column - 1) + up * static_cast<float>(row - 1) + dice.bell2() * 7;
    }
  }
  for (int& lanes : column_lanes_) lanes = dice.among({1, 1, 2, 2, 3});
  for (int& lanes : row_lanes_) lanes = dice.among({1, 2, 2, 3});

  std::vector<Segment> segments;
  std::vector<Building> buildings;
  for (int column = -1; column < kColumns; ++column) {
    for (int row = -1; row < kRows; ++row) {
      add_block(column, row, dice, buildings);
      if (!has_junction(column, row)) continue;
      if (has_junction(column + 1, row)) segments.push_back(add_street(column, row, true, dice));
      if (has_junction(column, row + 1)) segments.push_back(add_street(column, row, false, dice));
    }
  }
  return {LatLon{dice.between(-40, 60), dice.between(-120, 140)}, std::move(segments), std::move(buildings)};
}

Segment Town::add_street(int column, int row, bool along_row, Dice& dice) {
  const int next_column = along_row ? column + 1 : column;
  const int next_row = along_row ? row : row + 1;
  const Vec2 from = node(column, row);
  const Vec2 to = node(next_column, next_row);
  const Vec2 direction = unit_of(to - from);
  const auto setback_m = [&](int at_column, int at_row) {
    return kerb_m(along_row ? column_lanes_[at_column + kRim] : row_lanes_[at_row + kRim]) + 7;
  };
  const Vec2 start = from + direction * setback_m(column, row);
  const Vec2 end = to - direction * setback_m(next_column, next_row);
  const int lanes = along_row ? row_lanes_[row + kRim] : column_lanes_[column + kRim];
  const int first = junction(column, row);
  const int second = junction(next_column, next_row);
  const int arm = along_row ? 0 : 1;
  const float appeal = dice.among({0.15F, 1.0F, 1.0F, 4.0F});
  links_.push_back({first, second, arm, lanes, start, direction, norm(end - start), appeal});
  links_.push_back({second, first, arm + 2, lanes, end, direction * -1, norm(end - start), appeal});
  return {.name = fmt::format("street-{}-{}", first, second), .line = {from, to}};
}

// A block is four lots. Most are built up to the pavement, with an alley between them.
void Town::add_block(int column, int row, Dice& dice, std::vector<Building>& buildings) const {
  const float pavement_m = dice.between(4, 7);
  const std::array corners{
      place_of({column, row, 1, 1}, pavement_m), place_of({column + 1, row, -1, 1}, pavement_m),
      place_of({column + 1, row + 1, -1, -1}, pavement_m), place_of({column, row + 1, 1, -1}, pavement_m)};
  for (std::size_t lot = 0; lot < corners.size(); ++lot) {
    if (dice.chance(0.2F)) continue;
    const Vec2 corner = corners[lot];
    const Vec2 front = (corners[(lot + 1) % 4] - corner) * dice.between(0.38F, 0.49F);
    const Vec2 side = (corners[(lot + 3) % 4] - corner) * dice.between(0.38F, 0.49F);
    buildings.push_back({{{corner, corner + front, corner + (front + side) * 0.9F, corner + side}}});
  }
}

}  // namespace harborline::raycast

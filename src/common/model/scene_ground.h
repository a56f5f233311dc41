// What a scene says of the ground between its objects.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/geometry.h"

namespace harborline {

// Square cells, in rows that run from west to east by true north. Places are on the city's plane.
struct Lattice {
  static constexpr float kCellM = 2;

  Vec2 origin;       // The south-west corner of cell (0, 0).
  Vec2 north{0, 1};  // A unit vector.

  // A way on the plane, as east and north.
  Vec2 turned_in(Vec2 way) const { return {cross(way, north), dot(way, north)}; }
  // Columns and rows, with their fractions.
  Vec2 cells_at(Vec2 place) const { return turned_in(place - origin) * (1 / kCellM); }
  Vec2 place_at(Vec2 cells) const {
    return origin + (Vec2{north.y, -north.x} * cells.x + north * cells.y) * kCellM;
  }
  bool operator==(const Lattice&) const = default;
  void fields(auto& io) { io(origin, north); }
};

// For each cell, how many independent witnesses could see a person there and list nothing, up to three. The
// count may be too low. It is zero wherever there is no tile.
struct SceneGround {
  static constexpr int kMostWitnesses = 3;
  static constexpr int kClearFrom = 2;
  static constexpr int kTileCells = 16;

  // From south to north. The lowest bit of each is the westernmost cell.
  using Rows = std::array<std::uint16_t, kTileCells>;
  struct Tile {
    std::int16_t y = 0;
    std::int16_t x = 0;
    Rows clear{};  // The high bit of each count,
    Rows odd{};    // and the low.

    std::pair<int, int> place() const { return {y, x}; }
    bool operator==(const Tile&) const = default;
    void fields(auto& io) { io(y, x, clear, odd); }
  };
  // Columns and rows. The ends are not included.
  struct Extent {
    int column = 0;
    int row = 0;
    int end_column = 0;
    int end_row = 0;
  };

  Lattice lattice;
  std::vector<Tile> tiles;  // In rising order of place.

  int witnesses_in(int column, int row) const;
  int witnesses_at(Vec2 place) const;
  // Whether each cell that the polygon touches is clear. One corner is a point, and two are a line.
  bool is_clear(std::span<const Vec2> polygon) const;
  // The least that holds every count above zero.
  Extent extent() const;

  // Adds the tile, with zeros, if there is none.
  Tile& tile_at(int x, int y);
  void set(int column, int row, int witnesses);

  bool operator==(const SceneGround&) const = default;
  void fields(auto& io) { io(lattice, tiles); }
};

}  // namespace harborline

// Sets of cells, as rows of bits.
#pragma once

#include "base/compass.h"
#include "model/footprint.h"
#include "model/scene_ground.h"

namespace harborline::clearance {

inline int whole(float value) { return static_cast<int>(std::floor(value)); }

// Calls `visit(row, first, last)` for the cells that the box touches, once it is `margin_m` larger all round.
void for_cells_under(const Lattice& lattice, const Footprint& box, float margin_m, const auto& visit) {
  const Vec2 centre = lattice.cells_at(box.centre);
  const Vec2 axis = lattice.turned_in(box.axis);
  const Vec2 lean{std::abs(axis.x), std::abs(axis.y)};
  const Vec2 half =
      Vec2{box.size.length / 2 + margin_m, box.size.width / 2 + margin_m} * (1 / Lattice::kCellM);
  const Vec2 reach{dot(half, lean), half.x * lean.y + half.y * lean.x};
  // A cell touches it if the cell's middle is in two bands, which each row crosses at a slant.
  const Vec2 per{1 / std::copysign(lean.x + 1e-6F, axis.x), 1 / std::copysign(lean.y + 1e-6F, axis.y)};
  const float cell = (lean.x + lean.y) / 2;
  const Vec2 bands{(half.x + cell) * std::abs(per.x), (half.y + cell) * std::abs(per.y)};
  for (int row = whole(centre.y - reach.y); row <= whole(centre.y + reach.y); ++row) {
    const float north = static_cast<float>(row) + 0.5F - centre.y;
    const Vec2 middles{-north * axis.y * per.x, north * axis.x * per.y};
    const float west = std::max({middles.x - bands.x, middles.y - bands.y, -reach.x - 0.5F});
    const float east = std::min({middles.x + bands.x, middles.y + bands.y, reach.x + 0.5F});
    const int first = whole(centre.x + west + 0.5F);
    const int last = whole(centre.x + east - 0.5F);
    if (first <= last) visit(row, first, last);
  }
}

// The cells round one witness, in four tiles by four.
struct Patch {
  static constexpr int kTiles = 4;
  static constexpr int kCells = kTiles * SceneGround::kTileCells;
  static constexpr int kReachCells = (kCells - SceneGround::kTileCells) / 2;  // From its witness, at least.

  // With no cells.
  static Patch round(Vec2 cells);

  void erase(int row, int first, int last);
  // Takes off each cell that has a side on its edge.
  void erode();
  // Keeps the cells that are also in the other.
  void keep(const Patch& other);
  int column() const { return x * SceneGround::kTileCells; }
  int row() const { return y * SceneGround::kTileCells; }

  int x = 0;  // Of its south-west tile.
  int y = 0;
  std::array<std::uint64_t, kCells> rows{};
};

}  // namespace harborline::clearance

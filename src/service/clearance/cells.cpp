#include "clearance/cells.h"

#include <bit>

namespace harborline::clearance {

Patch Patch::round(Vec2 cells) {
  const auto first_tile = [](float cell) {
    return (whole(cell) - kReachCells) >> std::countr_zero(unsigned{SceneGround::kTileCells});
  };
  return {first_tile(cells.x), first_tile(cells.y)};
}

void Patch::erase(int in_row, int first, int last) {
  in_row -= row();
  first = std::max(first - column(), 0);
  last = std::min(last - column(), kCells - 1);
  if (in_row >= 0 && in_row < kCells && first <= last)
    rows[in_row] &= ~((std::uint64_t{2} << last) - (std::uint64_t{1} << first));
}

void Patch::erode() {
  std::uint64_t south = 0;
  for (int index = 0; index < kCells; ++index) {
    const std::uint64_t cells = rows[index];
    rows[index] &= cells << 1 & cells >> 1 & south & (index + 1 < kCells ? rows[index + 1] : 0);
    south = cells;
  }
}

void Patch::keep(const Patch& other) {
  const int east = other.column() - column();
  for (int index = 0; index < kCells; ++index) {
    const int its = index + row() - other.row();
    const std::uint64_t cells = its >= 0 && its < kCells && std::abs(east) < kCells ? other.rows[its] : 0;
    rows[index] &= cells == 0 ? 0 : east >= 0 ? cells << east : cells >> -east;
  }
}

}  // namespace harborline::clearance

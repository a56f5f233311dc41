#include "model/scene_ground.h"

#include <algorithm>
#include <bit>

namespace harborline {
namespace {

using Tile = SceneGround::Tile;

constexpr int kTileCells = SceneGround::kTileCells;
constexpr int kTileShift = std::countr_zero(unsigned{kTileCells});
constexpr float kFarthestCell = INT16_MAX * kTileCells;

int whole(float cells) { return static_cast<int>(std::floor(cells)); }

// False for what is not a number, too.
bool is_on_lattice(Vec2 cells) {
  return std::abs(cells.x) < kFarthestCell && std::abs(cells.y) < kFarthestCell;
}

auto first_from(auto& tiles, int x, int y) {
  return std::ranges::lower_bound(tiles, std::pair(y, x), {}, &Tile::place);
}

float x_at(Vec2 from, Vec2 to, float y) { return from.x + (to.x - from.x) * (y - from.y) / (to.y - from.y); }

// A polygon's cells in one row are those of its edges, and those between edges that cross the row's middle.
bool is_clear_in_row(const SceneGround& ground, std::span<const Vec2> corners, int row) {
  const auto is_clear_between = [&](float one, float other) {
    for (int column = whole(std::min(one, other)); column <= whole(std::max(one, other)); ++column) {
      if (ground.witnesses_in(column, row) < SceneGround::kClearFrom) return false;
    }
    return true;
  };
  const auto south = static_cast<float>(row);
  std::vector<std::pair<float, int>> crossings;
  for (Vec2 from = corners.back(); const Vec2 to : corners) {
    const auto [low, high] = std::minmax({from.y, to.y});
    if (low < south + 1 && high >= south &&
        !(low == high ? is_clear_between(from.x, to.x)
                      : is_clear_between(x_at(from, to, std::max(low, south)),
                                         x_at(from, to, std::min(high, south + 1)))))
      return false;
    if (low <= south + 0.5F && high > south + 0.5F)
      crossings.emplace_back(x_at(from, to, south + 0.5F), to.y > from.y ? 1 : -1);
    from = to;
  }
  std::ranges::sort(crossings);
  int winding = 0;
  for (std::size_t index = 1; index < crossings.size(); ++index) {
    winding += crossings[index - 1].second;
    if (winding != 0 && !is_clear_between(crossings[index - 1].first, crossings[index].first)) return false;
  }
  return true;
}

}  // namespace

int SceneGround::witnesses_in(int column, int row) const {
  const auto tile = first_from(tiles, column >> kTileShift, row >> kTileShift);
  if (tile == tiles.end() || tile->place() != std::pair(row >> kTileShift, column >> kTileShift)) return 0;
  const auto bit = [&](const Rows& rows) {
    return rows[row & (kTileCells - 1)] >> (column & (kTileCells - 1)) & 1;
  };
  return 2 * bit(tile->clear) + bit(tile->odd);
}

int SceneGround::witnesses_at(Vec2 place) const {
  const Vec2 cells = lattice.cells_at(place);
  return is_on_lattice(cells) ? witnesses_in(whole(cells.x), whole(cells.y)) : 0;
}

bool SceneGround::is_clear(std::span<const Vec2> polygon) const {
  std::vector<Vec2> corners;
  for (const Vec2 place : polygon) {
    if (witnesses_at(place) < kClearFrom) return false;
    corners.push_back(lattice.cells_at(place));
  }
  if (corners.empty()) return false;
  const auto [south, north] = std::ranges::minmax(corners, {}, &Vec2::y);
  for (int row = whole(south.y); row <= whole(north.y); ++row) {
    if (!is_clear_in_row(*this, corners, row)) return false;
  }
  return true;
}

SceneGround::Extent SceneGround::extent() const {
  Extent extent{INT32_MAX, INT32_MAX, INT32_MIN, INT32_MIN};
  for (const Tile& tile : tiles) {
    for (int row = 0; row < kTileCells; ++row) {
      const unsigned cells = tile.clear[row] | tile.odd[row];
      if (cells == 0) continue;
      extent = {std::min(extent.column, tile.x * kTileCells + std::countr_zero(cells)),
                std::min(extent.row, tile.y * kTileCells + row),
                std::max(extent.end_column, tile.x * kTileCells + static_cast<int>(std::bit_width(cells))),
                std::max(extent.end_row, tile.y * kTileCells + row + 1)};
    }
  }
  return extent.row < extent.end_row ? extent : Extent{};
}

Tile& SceneGround::tile_at(int x, int y) {
  const auto tile = first_from(tiles, x, y);
  if (tile != tiles.end() && tile->place() == std::pair(y, x)) return *tile;
  return *tiles.insert(tile, {static_cast<std::int16_t>(y), static_cast<std::int16_t>(x)});
}

void SceneGround::set(int column, int row, int witnesses) {
  Tile& tile = tile_at(column >> kTileShift, row >> kTileShift);
  const int bit = column & (kTileCells - 1);
  const auto put = [&](Rows& rows, int value) {
    std::uint16_t& cells = rows[row & (kTileCells - 1)];
    cells = (cells & ~(1 << bit)) | value << bit;
  };
  put(tile.clear, witnesses / 2);
  put(tile.odd, witnesses % 2);
}

}  // namespace harborline

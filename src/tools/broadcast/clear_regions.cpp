#include "broadcast/clear_regions.h"

#include <utility>

#include "city/plane.h"

namespace harborline::broadcast {
namespace {

namespace cpm = v2x::cpm;

constexpr int kReachCells = 160;
// Two witnesses that lack a person there are seldom both wrong.
constexpr int kConfidencePercent = 99;

struct Rectangle {
  SceneGround::Extent cells;
  int added = 0;  // The cells that no earlier one has.
};

std::vector<Rectangle> rectangles_in(const SceneGround& ground, SceneGround::Extent extent) {
  const int columns = std::max(extent.end_column - extent.column, 0);
  const int rows = std::max(extent.end_row - extent.row, 0);
  // How many clear cells there are from each, eastwards.
  std::vector<std::vector<int>> runs(rows, std::vector<int>(columns + 1));
  for (int row = 0; row < rows; ++row) {
    for (int column = columns; column-- > 0;) {
      if (ground.witnesses_in(extent.column + column, extent.row + row) >= SceneGround::kClearFrom)
        runs[row][column] = runs[row][column + 1] + 1;
    }
  }
  std::vector<std::vector<std::uint8_t>> covered(rows, std::vector<std::uint8_t>(columns));
  std::vector<Rectangle> rectangles;
  for (int cell = 0; cell < rows * columns; ++cell) {
    const auto [row, column] = std::div(cell, columns);
    if (runs[row][column] == 0 || covered[row][column] != 0) continue;
    int width = 0;
    int height = 0;
    for (int north = row, narrowest = columns; north < rows && narrowest > 0; ++north) {
      narrowest = std::min(narrowest, runs[north][column]);
      if (narrowest * (north + 1 - row) > width * height)
        std::tie(width, height) = std::pair(narrowest, north + 1 - row);
    }
    const int west = extent.column + column;
    Rectangle& rectangle =
        rectangles.emplace_back(Rectangle{{west, extent.row + row, west + width, extent.row + row + height}});
    for (int index = 0; index < width * height; ++index)
      rectangle.added += 1 - std::exchange(covered[row + index / width][column + index % width], 1);
  }
  return rectangles;
}

}  // namespace

cpm::Regions clear_regions(const SceneGround& ground, Vec2 reference, float north_deg, std::size_t most) {
  const Vec2 middle = ground.lattice.cells_at(reference);
  const auto [column, row] = std::pair(static_cast<int>(middle.x), static_cast<int>(middle.y));
  const SceneGround::Extent all = ground.extent();
  std::vector<Rectangle> rectangles = rectangles_in(
      ground, {std::max(all.column, column - kReachCells), std::max(all.row, row - kReachCells),
               std::min(all.end_column, column + kReachCells), std::min(all.end_row, row + kReachCells)});
  std::ranges::stable_sort(rectangles, std::greater{}, &Rectangle::added);
  rectangles.resize(std::min(rectangles.size(), most));

  const auto corner = [&](int x, int y) {
    const Vec2 place = ground.lattice.place_at({static_cast<float>(x), static_cast<float>(y)});
    const Vec2 offset_cm = turned_clockwise(place - reference, -north_deg) * 100;
    return cpm::Point{static_cast<int>(std::lrint(offset_cm.x)), static_cast<int>(std::lrint(offset_cm.y))};
  };
  cpm::Regions regions;
  for (const auto& [cells, added] : rectangles) {
    // The editions of ETSI's dictionary disagree on how a rectangle is turned, and agree on polygons.
    const cpm::Polygon shape{.corners = {corner(cells.column, cells.row), corner(cells.column, cells.end_row),
                                         corner(cells.end_column, cells.end_row),
                                         corner(cells.end_column, cells.row)}};
    regions.push_back({.measured = 0,
                       .confidence = kConfidencePercent,
                       .shape = shape,
                       .is_shadowed = false,
                       .object_count = 0});
  }
  return regions;
}

}  // namespace harborline::broadcast

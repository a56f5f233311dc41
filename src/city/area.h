#pragma once

#include <cstdint>
#include <vector>

#include "city/shapes.h"

namespace harborline {

// A raster of a set of places. It holds all of the set, and may overreach by one cell.
class Area {
 public:
  Area() = default;
  // The union of boxes, whose corners all lie on one lattice of `cell_m`.
  Area(std::span<const Bounds> boxes, float cell_m);

  // It has no branches: a place beyond the raster falls on its empty rim.
  bool contains(Vec2 place) const {
    const Vec2 cell = cell_of(place);
    const auto column = static_cast<std::uint32_t>(std::min(last_cell_.x, std::max(0.0F, cell.x)));
    const auto row = static_cast<std::uint32_t>(std::min(last_cell_.y, std::max(0.0F, cell.y)));
    return (words_[row * words_per_row_ + column / 64] >> (column % 64) & 1) != 0;
  }

  // At a city's edge this reaches far from the road, as the places that belong to it do.

 private:
  Vec2 cell_of(Vec2 place) const { return (place - bounds_.low) * cells_per_m_ + Vec2{1, 1}; }
  void fill(const Bounds& box);

  Bounds bounds_;
  float cells_per_m_ = 1;
  Vec2 last_cell_;
  std::uint32_t words_per_row_ = 0;
  std::vector<std::uint64_t> words_{0};
};

}  // namespace harborline

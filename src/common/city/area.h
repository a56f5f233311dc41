#pragma once

#include <cstdint>
#include <vector>

#include "base/prefetch.h"
#include "city/shapes.h"
#include "model/footprint.h"

namespace harborline {

// A raster of a set of places. It holds all of the set, and may overreach by one cell.
class Area {
 public:
  Area() = default;
  // The union of boxes, whose corners all lie on one lattice of `cell_m`.
  Area(std::span<const Bounds> boxes, float cell_m);
  // What is in either, on the coarser raster of the two.
  Area(const Area& one, const Area& other);

  bool contains(Vec2 place) const { return has_cell(words_.data(), cell_at(place)); }

  // False only if none of it is in the box.
  bool may_meet(const Bounds& box) const {
    const Vec2 low = cell_of(box.low);
    const Vec2 high = cell_of(box.high);
    return high.x >= 0 && high.y >= 0 && low.x <= last_cell_.x && low.y <= last_cell_.y;
  }
  // Whether any of it is within that distance of the place.
  bool comes_within(float radius_m, Vec2 place) const;
  // Whether any of it is under the box, or within a metre or two of that.
  bool meets(const Footprint& box) const;
  // Each point of its edge is within `step_m` of one of these.
  std::vector<Vec2> outline(float step_m) const;

  // Starts to fetch a small raster, before many tests.
  void expect() const {
    if (words_.size() <= kMostFetchedWords) hint_items(words_);
  }

  // The two halves of contains(), for many places. The first vectorises, having no branches: a place beyond
  // the raster falls on its empty rim.
  [[gnu::always_inline]] std::int32_t cell_at(Vec2 place) const {
    const Vec2 cell = cell_of(place);
    const auto column = static_cast<std::int32_t>(std::min(std::max(0.0F, cell.x), float{last_cell_.x}));
    const auto row = static_cast<std::int32_t>(std::min(std::max(0.0F, cell.y), float{last_cell_.y}));
    return row * static_cast<std::int32_t>(64 * words_per_row_) + column;
  }
  bool has_cell(std::int32_t cell) const { return has_cell(words_.data(), cell); }

 private:
  static constexpr std::size_t kMostFetchedWords = 512;

  static bool has_cell(const std::uint64_t* words, std::uint32_t cell) {
    return (words[cell / 64] >> cell % 64 & 1) != 0;
  }
  Vec2 cell_of(Vec2 place) const { return (place - bounds_.low) * cells_per_m_ + Vec2{1, 1}; }
  void fill(const Bounds& box);
  // The columns are both included.
  bool has_any(std::uint32_t row, std::uint32_t first_column, std::uint32_t last_column) const;

  Bounds bounds_;
  float cells_per_m_ = 1;
  Vec2 last_cell_;
  std::uint32_t words_per_row_ = 0;
  std::vector<std::uint64_t> words_{0};
};

}  // namespace harborline

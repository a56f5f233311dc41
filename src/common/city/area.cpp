#include "city/area.h"

namespace harborline {

Area::Area(std::span<const Bounds> boxes, float cell_m) : cells_per_m_(1 / cell_m) {
  if (boxes.empty()) return;
  for (const Bounds& box : boxes) bounds_.add(box);
  last_cell_ = cell_of(bounds_.high);
  words_per_row_ = static_cast<std::uint32_t>(last_cell_.x) / 64 + 1;
  words_.resize(words_per_row_ * (static_cast<std::size_t>(last_cell_.y) + 1));
  for (const Bounds& box : boxes) fill(box);
}

void Area::fill(const Bounds& box) {
  const Vec2 first = cell_of(box.low);
  const Vec2 end = cell_of(box.high);
  const auto end_column = static_cast<std::uint32_t>(end.x);
  for (auto column = static_cast<std::uint32_t>(first.x); column < end_column;) {
    const std::uint32_t count = std::min(64 - column % 64, end_column - column);
    const std::uint64_t bits = ~std::uint64_t{0} >> (64 - count) << (column % 64);
    for (auto row = static_cast<std::uint32_t>(first.y); row < static_cast<std::uint32_t>(end.y); ++row) {
      words_[row * words_per_row_ + column / 64] |= bits;
    }
    column += count;
  }
}

}  // namespace harborline

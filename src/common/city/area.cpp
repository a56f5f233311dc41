#include "city/area.h"

#include <bit>
#include <cmath>

namespace harborline {

Area::Area(std::span<const Bounds> boxes, float cell_m) : cells_per_m_(1 / cell_m) {
  if (boxes.empty()) return;
  for (const Bounds& box : boxes) bounds_.add(box);
  last_cell_ = cell_of(bounds_.high);
  words_per_row_ = static_cast<std::uint32_t>(last_cell_.x) / 64 + 1;
  words_.resize(words_per_row_ * (static_cast<std::size_t>(last_cell_.y) + 1));
  for (const Bounds& box : boxes) fill(box);
}

Area::Area(const Area& one, const Area& other) {
  const float cell_m = 1 / std::min(one.cells_per_m_, other.cells_per_m_);
  std::vector<Bounds> boxes;
  for (const Area* area : {&one, &other}) {
    const auto corner = [&](std::uint32_t column, std::uint32_t row, float (*round)(float)) {
      const Vec2 cell{static_cast<float>(column) - 1, static_cast<float>(row) - 1};
      const Vec2 place = (area->bounds_.low + cell * (1 / area->cells_per_m_)) * (1 / cell_m);
      return Vec2{round(place.x), round(place.y)} * cell_m;
    };
    const std::uint32_t columns = 64 * area->words_per_row_;
    for (std::uint32_t row = 1; row < static_cast<std::uint32_t>(area->last_cell_.y); ++row) {
      for (std::uint32_t column = 1; column < columns; ++column) {
        const std::uint32_t first = column;
        while (has_cell(area->words_.data(), row * columns + column)) ++column;
        if (column > first) boxes.push_back({corner(first, row, floorf), corner(column, row + 1, ceilf)});
      }
    }
  }
  *this = Area(boxes, cell_m);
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

bool Area::has_any(std::uint32_t row, std::uint32_t first_column, std::uint32_t last_column) const {
  for (std::uint32_t word = first_column / 64; word <= last_column / 64; ++word) {
    std::uint64_t bits = words_[row * words_per_row_ + word];
    if (word == first_column / 64) bits &= ~std::uint64_t{0} << first_column % 64;
    if (word == last_column / 64) bits &= ~std::uint64_t{0} >> (63 - last_column % 64);
    if (bits != 0) return true;
  }
  return false;
}

bool Area::comes_within(float radius_m, Vec2 place) const {
  if (bounds_.empty()) return false;
  const Vec2 nearest{std::clamp(place.x, bounds_.low.x, bounds_.high.x),
                     std::clamp(place.y, bounds_.low.y, bounds_.high.y)};
  if (!(norm_squared(nearest - place) <= radius_m * radius_m)) return false;
  if (contains(place)) return true;
  const Vec2 centre = cell_of(place);
  const float radius = radius_m * cells_per_m_;
  const auto column = [this](float x) {
    return static_cast<std::uint32_t>(std::clamp(x, 0.0F, last_cell_.x));
  };
  const auto row_at = [this](float y) {
    return static_cast<std::uint32_t>(std::clamp(y, 0.0F, last_cell_.y));
  };
  for (std::uint32_t row = row_at(centre.y - radius); row <= row_at(centre.y + radius); ++row) {
    const float across = std::max(std::abs(static_cast<float>(row) + 0.5F - centre.y) - 0.5F, 0.0F);
    const float half_chord = std::sqrt(std::max(radius * radius - across * across, 0.0F));
    if (has_any(row, column(centre.x - half_chord), column(centre.x + half_chord))) return true;
  }
  return false;
}

// The box is halved until the disc round each piece is clear, or is hardly larger than the piece.
bool Area::meets(const Footprint& box) const {
  constexpr float kMarginM = 1.5F;
  const float radius_m = norm({box.size.length, box.size.width}) / 2;
  if (!comes_within(radius_m + kMarginM, box.centre)) return false;
  if (box.axis == Vec2{} || radius_m <= kMarginM || contains(box.centre)) return true;
  const bool is_wide = box.size.width > box.size.length;
  const Vec2 axis = is_wide ? Vec2{-box.axis.y, box.axis.x} : box.axis;
  const auto [short_m, long_m] = std::minmax(box.size.length, box.size.width);
  const Vec2 step = axis * (long_m / 4);
  const Size half{long_m / 2, short_m};
  return meets({box.centre - step, axis, half}) || meets({box.centre + step, axis, half});
}

// The middles of the squares of that side which have a cell whose left or lower neighbour differs.
std::vector<Vec2> Area::outline(float step_m) const {
  const auto side = static_cast<std::uint32_t>(std::max(step_m * cells_per_m_, 1.0F));
  std::vector<std::pair<std::uint32_t, std::uint32_t>> squares;
  for (std::uint32_t row = 1; row <= static_cast<std::uint32_t>(last_cell_.y); ++row) {
    std::uint64_t carry = 0;
    for (std::uint32_t word = 0; word < words_per_row_; ++word) {
      const std::uint64_t bits = words_[row * words_per_row_ + word];
      std::uint64_t edge = (bits ^ (bits << 1 | carry)) | (bits ^ words_[(row - 1) * words_per_row_ + word]);
      carry = bits >> 63;
      for (; edge != 0; edge &= edge - 1)
        squares.emplace_back((64 * word + std::countr_zero(edge)) / side, row / side);
    }
  }
  std::ranges::sort(squares);
  squares.erase(std::unique(squares.begin(), squares.end()), squares.end());
  std::vector<Vec2> points;
  points.reserve(squares.size());
  for (const auto& [x, y] : squares) {
    const Vec2 middle =
        Vec2{static_cast<float>(x) + 0.5F, static_cast<float>(y) + 0.5F} * static_cast<float>(side);
    points.push_back(bounds_.low + (middle - Vec2{1, 1}) * (1 / cells_per_m_));
  }
  return points;
}

}  // namespace harborline

#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

#include "city/shapes.h"

namespace harborline {

// A fixed set of straight lines, found by place. A Line has the points `from` and `to`.
template <class Line>
class Grid {
 public:
  // Smaller cells mean fewer lines to test in a search, and more rows to visit.
  static constexpr float kLeastCellM = 64;
  // Cells grow in a sprawling city, which bounds the memory.
  static constexpr float kMostCellsASide = 1024;

  Grid() = default;

  explicit Grid(const std::vector<Line>& lines) {
    if (lines.empty()) return;
    for (const Line& line : lines) bounds_.add(Bounds::spanning(line.from, line.to));
    const Vec2 extent = bounds_.extent();
    cells_per_m_ = 1 / std::max(kLeastCellM, std::max(extent.x, extent.y) / kMostCellsASide);
    columns_ = column_of(bounds_.high.x) + 1;
    starts_.assign(columns_ * (row_of(bounds_.high.y) + 1) + 1, 0);
    for (const Line& line : lines) each_cell(line, [&](std::size_t cell, const Entry&) { ++starts_[cell]; });
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    entries_.resize(starts_.back());
    for (const Line& line : lines) {
      each_cell(line, [&](std::size_t cell, const Entry& entry) { entries_[--starts_[cell]] = entry; });
    }
  }

  // Visits, once each, the lines that touch the box, and some others near it.
  void each_in(const Bounds& box, auto&& visit) const {
    each_row_in(box, [&](std::span<const Entry> entries, auto counts) {
      for (const Entry& entry : entries) {
        if (counts(entry)) visit(entry.line);
      }
    });
  }

  // Appends those of the same lines that pass the test. It suits a test whose outcome is hard to predict.
  void append_in(const Bounds& box, auto&& test, std::vector<Line>& out) const {
    each_row_in(box, [&](std::span<const Entry> entries, auto counts) {
      std::size_t size = out.size();
      out.resize(size + entries.size());
      for (const Entry& entry : entries) {
        out[size] = entry.line;
        size += counts(entry) & test(entry.line);
      }
      out.resize(size);
    });
  }

 private:
  struct Entry {
    Line line;
    bool leftmost = false;
    bool lowest = false;
  };

  // Visits the entries in each row of the box's cells, with a test of whether one counts: a line in several
  // cells does in the lowest and leftmost that the box shares with it.
  void each_row_in(const Bounds& box, auto&& visit) const {
    const bool overlaps = box.low.x <= bounds_.high.x && box.high.x >= bounds_.low.x &&
                          box.low.y <= bounds_.high.y && box.high.y >= bounds_.low.y;
    if (!overlaps || entries_.empty()) return;
    const std::size_t left = column_of(box.low.x);
    const std::size_t right = column_of(box.high.x);
    const std::size_t bottom = row_of(box.low.y);
    const std::size_t top = row_of(box.high.y);
    const Entry* all = entries_.data();
    for (std::size_t row = bottom; row <= top; ++row) {
      const std::uint32_t* starts = &starts_[row * columns_];
      visit(std::span(all + starts[left], all + starts[right + 1]),
            [second_cell = all + starts[left + 1], is_bottom = row == bottom](const Entry& entry) {
              return (entry.leftmost | (&entry < second_cell)) & (entry.lowest | is_bottom);
            });
    }
  }

  std::size_t cell_along(float value, float low, float high) const {
    return static_cast<std::uint32_t>((std::clamp(value, low, high) - low) * cells_per_m_);
  }
  std::size_t column_of(float x) const { return cell_along(x, bounds_.low.x, bounds_.high.x); }
  std::size_t row_of(float y) const { return cell_along(y, bounds_.low.y, bounds_.high.y); }

  void each_cell(const Line& line, auto&& visit) const {
    const Bounds box = Bounds::spanning(line.from, line.to);
    const std::size_t left = column_of(box.low.x);
    const std::size_t bottom = row_of(box.low.y);
    for (std::size_t row = bottom; row <= row_of(box.high.y); ++row) {
      for (std::size_t column = left; column <= column_of(box.high.x); ++column) {
        visit(row * columns_ + column, Entry{line, column == left, row == bottom});
      }
    }
  }

  Bounds bounds_;
  float cells_per_m_ = 1;
  std::size_t columns_ = 0;
  std::vector<std::uint32_t> starts_;  // Row by row, where each cell's entries begin, and then their end.
  std::vector<Entry> entries_;
};

// Visits the two ends of each leg of a line, but for legs of no length.
inline void each_leg(std::span<const Vec2> line, auto&& visit) {
  for (std::size_t point = 1; point < line.size(); ++point) {
    if (line[point - 1] != line[point]) visit(line[point - 1], line[point]);
  }
}

// Cuts a straight line into equal parts that each touch few cells, and visits each part's two ends.
inline void each_short_part(Vec2 from, Vec2 to, float longest_m, auto&& visit) {
  const int parts = std::max(1, static_cast<int>(std::ceil(norm(to - from) / longest_m)));
  Vec2 start = from;
  for (int part = 1; part <= parts; ++part) {
    const Vec2 end =
        part == parts ? to : from + (to - from) * (static_cast<float>(part) / static_cast<float>(parts));
    visit(start, end);
    start = end;
  }
}

inline void each_short_leg(std::span<const Vec2> line, float longest_m, auto&& visit) {
  each_leg(line, [&](Vec2 from, Vec2 to) { each_short_part(from, to, longest_m, visit); });
}

}  // namespace harborline

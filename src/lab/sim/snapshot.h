#pragma once

#include <span>

#include "sim/body.h"

namespace harborline::sim {

// A district's bodies at one instant, indexed by place and by id.
class Snapshot {
 public:
  void assign(std::span<const Body> bodies);

  std::span<const Body> bodies() const { return bodies_; }
  // Above every id so far.
  std::size_t id_limit() const { return index_of_.size(); }
  const Body* find(BodyId id) const {
    return id < index_of_.size() && index_of_[id] != kNoBody ? &bodies_[index_of_[id]] : nullptr;
  }

  // Visits each body whose centre is within the radius.
  void for_each_near(Vec2 place, float radius_m, auto&& visit) const {
    const Cell low = cell_of(place - Vec2{radius_m, radius_m});
    const Cell high = cell_of(place + Vec2{radius_m, radius_m});
    for (int row = low.row; row <= high.row; ++row) {
      const std::uint32_t end = starts_[row * columns_ + high.column + 1];
      for (std::uint32_t index = starts_[row * columns_ + low.column]; index < end; ++index) {
        if (norm_squared(bodies_[index].position - place) <= radius_m * radius_m) visit(bodies_[index]);
      }
    }
  }

 private:
  struct Cell {
    int column;
    int row;
  };

  void fit_cells(std::span<const Body> bodies);
  Cell cell_of(Vec2 place) const {
    const Vec2 scaled = (place - corner_) * cells_per_m_;
    return {std::clamp(static_cast<int>(scaled.x), 0, columns_ - 1),
            std::clamp(static_cast<int>(scaled.y), 0, rows_ - 1)};
  }
  int index_of_cell(Vec2 place) const {
    const Cell cell = cell_of(place);
    return cell.row * columns_ + cell.column;
  }

  std::vector<Body> bodies_;                 // In order of cell.
  std::vector<std::uint32_t> starts_{0, 0};  // Each cell's first body, and then the count.
  std::vector<std::uint32_t> index_of_;
  Vec2 corner_;
  float cells_per_m_ = 1;
  int columns_ = 1;
  int rows_ = 1;
};

}  // namespace harborline::sim

#include "sim/snapshot.h"

#include <numeric>

namespace harborline::sim {
namespace {

constexpr float kCellM = 32;      // Smaller cells fit a sensor's range closer, and take longer to fill.
constexpr float kMaxCells = 512;  // Along one side, so that a stray body in a trace can't claim memory.

}  // namespace

void Snapshot::fit_cells(std::span<const Body> bodies) {
  Vec2 low = bodies.empty() ? Vec2{} : bodies.front().position;
  Vec2 high = low;
  for (const Body& body : bodies) {
    low = {std::min(low.x, body.position.x), std::min(low.y, body.position.y)};
    high = {std::max(high.x, body.position.x), std::max(high.y, body.position.y)};
  }
  const Vec2 extent = high - low;
  corner_ = low;
  cells_per_m_ = 1 / std::max(kCellM, std::max(extent.x, extent.y) / kMaxCells);
  columns_ = static_cast<int>(extent.x * cells_per_m_) + 1;
  rows_ = static_cast<int>(extent.y * cells_per_m_) + 1;
}

void Snapshot::assign(std::span<const Body> bodies) {
  for (const Body& body : bodies_) index_of_[body.id] = kNoBody;
  fit_cells(bodies);

  // A counting sort: each cell's entry is first its end, and is counted down to its start.
  starts_.assign(columns_ * rows_ + 1, 0);
  for (const Body& body : bodies) ++starts_[index_of_cell(body.position)];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  bodies_.resize(bodies.size());
  for (const Body& body : bodies) {
    const std::uint32_t index = --starts_[index_of_cell(body.position)];
    bodies_[index] = body;
    if (body.id >= index_of_.size()) index_of_.resize(body.id + 1, kNoBody);
    index_of_[body.id] = index;
  }
}

}  // namespace harborline::sim

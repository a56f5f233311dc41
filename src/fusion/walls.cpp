#include "fusion/walls.h"

#include <bit>

#include "fusion/vectorised.h"

namespace harborline::fusion {
namespace {

// Whether the wall from `a` to `b` cuts the line from (0, start) to (length, end).
inline unsigned cuts(Vec2 a, Vec2 b, float length, float start, float end) {
  const Vec2 origin{0, start};
  const Vec2 line{length, end - start};
  const Vec2 wall = b - a;
  const bool straddles_line = cross(line, a - origin) * cross(line, b - origin) <= 0;
  const bool straddles_wall = cross(wall, origin - a) * cross(wall, origin + line - a) < 0;
  return straddles_line & straddles_wall;
}

HARBORLINE_VECTORISED unsigned cut_lines(const float* from_x, const float* from_y, const float* to_x,
                                         const float* to_y, std::size_t count, Vec2 ahead, float length,
                                         float start, float end) {
  unsigned cut = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const Vec2 from{from_x[index], from_y[index]};
    const Vec2 to{to_x[index], to_y[index]};
    const Vec2 a{dot(ahead, from), cross(ahead, from)};
    const Vec2 b{dot(ahead, to), cross(ahead, to)};
    cut |= cuts(a, b, length, 0, 0) | cuts(a, b, length, start, end) << 1 |
           cuts(a, b, length, -start, -end) << 2;
  }
  return cut;
}

}  // namespace

void Walls::gather(const City& city, Vec2 standpoint, float radius_m) {
  near_.clear();
  city.walls_near(standpoint, radius_m, near_);
  // Walls of no length fill the last vector, and cut nothing.
  const std::size_t padded = (near_.size() + 15) / 16 * 16;
  for (std::vector<float>* column : {&from_x_, &from_y_, &to_x_, &to_y_}) column->assign(padded, 0);
  for (std::size_t index = 0; index < near_.size(); ++index) {
    from_x_[index] = near_[index].from.x - standpoint.x;
    from_y_[index] = near_[index].from.y - standpoint.y;
    to_x_[index] = near_[index].to.x - standpoint.x;
    to_y_[index] = near_[index].to.y - standpoint.y;
  }
}

int Walls::lines_cut(Vec2 offset, float start_spread_m, float end_spread_m) const {
  const float length = std::max(norm(offset), 0.01F);
  return std::popcount(cut_lines(from_x_.data(), from_y_.data(), to_x_.data(), to_y_.data(), from_x_.size(),
                                 offset * (1 / length), length, start_spread_m, end_spread_m));
}

}  // namespace harborline::fusion

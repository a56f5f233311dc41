// The buildings round one standpoint.
#pragma once

#include "city/city.h"

namespace harborline::fusion {

class Walls {
 public:
  void gather(const City& city, Vec2 standpoint, float radius_m);

  // Of three lines of sight to the place at `offset`, how many a wall cuts. One joins the centres. The outer
  // two start `start_spread_m` to each side, and end `end_spread_m` to each side.
  int lines_cut(Vec2 offset, float start_spread_m, float end_spread_m) const;

 private:
  std::vector<Wall> near_;
  // The walls' ends, from the standpoint.
  std::vector<float> from_x_;
  std::vector<float> from_y_;
  std::vector<float> to_x_;
  std::vector<float> to_y_;
};

}  // namespace harborline::fusion

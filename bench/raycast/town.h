// The streets and buildings: a sheared, turned and jittered lattice of junctions.
#pragma once

#include <array>
#include <vector>

#include "city/city.h"
#include "raycast/dice.h"

namespace harborline::raycast {

inline constexpr float kLaneWidthM = 3.3F;

inline Vec2 unit_of(Vec2 vector) { return vector * (1 / norm(vector)); }
inline Vec2 right_of(Vec2 direction) { return {direction.y, -direction.x}; }

// One of the four pavement corners of a junction. Each side is 1 or -1.
struct Corner {
  int column = 0;
  int row = 0;
  int column_side = 1;
  int row_side = 1;
};

// One direction of a street, from the edge of one junction to the stop line of the next.
struct Link {
  int from = 0;
  int to = 0;
  int approach = 0;  // Which of the four arms of `to` it arrives by.
  int lanes = 0;     // With more than one, the innermost is for turning left.
  Vec2 start;        // On the street's centre line.
  Vec2 direction;
  float length_m = 0;
  float appeal = 0;  // How readily drivers choose it.

  Vec2 at(float along_m, float right_m) const {
    return start + direction * along_m + right_of(direction) * right_m;
  }
  float edge_m() const { return static_cast<float>(lanes) * kLaneWidthM; }
};

class Town {
 public:
  static constexpr int kColumns = 4;
  static constexpr int kRows = 3;

  explicit Town(std::uint64_t seed);

  static bool has_junction(int column, int row) {
    return column >= 0 && column < kColumns && row >= 0 && row < kRows;
  }
  static int junction(int column, int row) { return row * kColumns + column; }
  Vec2 place_of(Corner corner, float behind_kerb_m) const;
  const std::vector<Link>& links() const { return links_; }
  const City& city() const { return city_; }

 private:
  // Two rings of nodes without streets give the outer blocks their shape.
  static constexpr int kRim = 2;

  Vec2 node(int column, int row) const { return nodes_[column + kRim][row + kRim]; }
  City lay_out(Dice dice);
  Segment add_street(int column, int row, bool along_row, Dice& dice);
  void add_block(int column, int row, Dice& dice, std::vector<Building>& buildings) const;

  std::array<std::array<Vec2, kRows + 2 * kRim>, kColumns + 2 * kRim> nodes_{};
  std::array<int, kColumns + 2 * kRim> column_lanes_{};
  std::array<int, kRows + 2 * kRim> row_lanes_{};
  std::vector<Link> links_;
  City city_;
};

}  // namespace harborline::raycast

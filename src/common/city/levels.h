// Bridges and tunnels. The map is flat, so a level says which of the ways at one place a road user is on.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>

#include "city/grid.h"
#include "city/plan.h"

namespace harborline {

// A set of levels. Those beyond the lowest and the highest count as these.
struct Levels {
  static constexpr int kLowest = -3;
  static constexpr int kHighest = 4;

  static constexpr Levels only(int level) {
    return {static_cast<std::uint8_t>(1U << (std::clamp(level, kLowest, kHighest) - kLowest))};
  }

  // Two road users may be on one level.
  constexpr bool meets(Levels other) const { return (bits & other.bits) != 0; }
  // They are surely on one level.
  constexpr bool is_surely(Levels other) const { return *this == other && is_one(); }
  constexpr bool is_one() const { return std::has_single_bit(bits); }
  constexpr Levels operator|(Levels other) const { return {static_cast<std::uint8_t>(bits | other.bits)}; }
  bool operator==(const Levels&) const = default;

  std::uint8_t bits = 0;
};

inline constexpr Levels kGround = Levels::only(0);
inline constexpr Levels kGroundAndAbove{static_cast<std::uint8_t>(0xFFU << -Levels::kLowest)};

// Finds the ways by place. City's calls of the same kind say what these return.
class LevelIndex {
 public:
  explicit LevelIndex(std::span<const Way> ways);

  Levels at(Vec2 place, std::optional<Vec2> direction) const;
  bool any_near(Vec2 place, float radius_m) const;

 private:
  struct Leg {
    Vec2 from;
    Vec2 to;
    float reach_m = 0;  // A road user this near may be on it.
    Levels level;

    bool comes_within(float radius_m, Vec2 place) const;
  };

  static std::vector<Leg> legs_of(std::span<const Way> ways, bool on_the_ground);

  Grid<Leg> off_ground_;
  Grid<Leg> on_ground_;
};

// A short bridge that spans no way is level with the ground. Ways that join must share a point.
void ground_short_bridges(std::span<Way> ways);

// Of all a map's ways, those that a plan needs.
std::vector<Way> ways_that_matter(std::vector<Way> ways);

}  // namespace harborline

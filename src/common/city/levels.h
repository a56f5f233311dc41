// Bridges and tunnels. The map is flat, so a level says which of the ways at one place a road user is on.
#pragma once

#include <array>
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
  constexpr Levels operator&(Levels other) const { return {static_cast<std::uint8_t>(bits & other.bits)}; }
  bool operator==(const Levels&) const = default;

  std::uint8_t bits = 0;
};

inline constexpr Levels kGround = Levels::only(0);
inline constexpr Levels kGroundAndAbove{static_cast<std::uint8_t>(0xFFU << -Levels::kLowest)};

// Where a sensor is, and which way its vehicle points, if it is on one that says so.
struct Standpoint {
  Vec2 place;
  std::optional<Vec2> direction;
};

// Finds the ways by place.
class LevelIndex {
 public:
  explicit LevelIndex(std::span<const Way> ways);

  // The levels on which a road user at this place may be: never none, and the ground alone where no bridge or
  // tunnel is. A direction rules out the ways that it crosses.
  Levels at(Vec2 place, std::optional<Vec2> direction = std::nullopt) const;
  // False if `at` is the ground alone everywhere within `radius_m` of the place.
  bool any_near(Vec2 place, float radius_m) const;
  // The levels that the surface under the sensor may have at that place. They are the sensor's own, unless
  // its road runs on to or off a bridge or a tunnel on the way.
  Levels underfoot(const Standpoint& from, Vec2 place) const;
  // The levels on which a thing may be that the sensor sees at that place. It errs towards more.
  Levels in_sight(const Standpoint& from, Vec2 place) const;

 private:
  // The line across a road at which a bridge or a tunnel ends.
  struct Gate {
    Vec2 from;
    Vec2 to;
    Vec2 outward;  // A unit vector, or zero for no gate.
    Levels inside;
    Levels outside;

    Vec2 middle() const { return (from + to) * 0.5F; }
    float beyond_m(Vec2 place) const { return dot(place - from, outward); }
  };

  struct Leg {
    Vec2 from;
    Vec2 to;
    float reach_m = 0;  // A road user this near may be on it.
    Levels level;
    std::array<Gate, 2> ends{};  // Its way stops at these. Each points away from the way.

    bool comes_within(float radius_m, Vec2 place) const;
  };

  static std::vector<Gate> gates_of(std::span<const Way> ways);
  std::vector<Leg> legs_of(std::span<const Way> ways, bool on_the_ground) const;
  Levels off_ground_within(float radius_m, Vec2 place) const;

  Grid<Gate> gates_;
  Grid<Leg> off_ground_;
  Grid<Leg> on_ground_;
};

// A short bridge that spans no way is level with the ground. Ways that join must share a point.
void ground_short_bridges(std::span<Way> ways);

// Of all a map's ways, those that a plan needs.
std::vector<Way> ways_that_matter(std::vector<Way> ways);

}  // namespace harborline

// The geometry and signal timing of one district of a generated city.
#pragma once

#include <array>
#include <span>

#include "sim/body.h"
#include "sim/scenario.h"

namespace harborline::sim {

inline constexpr float kLaneWidthM = 3.4F;

// Distances from a street's centre line. The left-turn lane lies on that line.
struct CrossSection {
  int lanes = 0;

  float lane_m(int lane) const { return kLaneWidthM * static_cast<float>(lane + 1); }
  float parking_m() const { return lane_m(lanes) - 0.3F; }  // Near a junction, the right-turn lane.
  float kerb_m() const { return parking_m() + 1.6F; }
  float cycle_track_m() const { return kerb_m() + 1; }
  float pavement_m() const { return kerb_m() + 3.6F; }
  float frontage_m() const { return kerb_m() + 6; }  // Also from a junction's centre to its stop lines.
};

enum class Axis : std::uint8_t { kEastWest, kNorthSouth };

struct Street {
  Axis axis{};
  Vec2 start;
  Vec2 direction;
  float length_m = 0;
  std::vector<int> junctions;  // In order along it.

  Vec2 at(float along_m, float right_m = 0) const {
    return start + direction * along_m + right_of(direction) * right_m;
  }
};

// Phases that follow each other without end.
struct SignalTiming {
  struct State {
    int phase = 0;
    float elapsed_s = 0;
    float remaining_s = 0;
  };

  std::span<const float> phases_s;
  float offset_s = 0;

  State at(double time_s) const;
};

// A junction has four phases. Each street goes straight on, walkers and cyclists too, and then turns left
// and right. With two lanes or more, no two streams of one phase cross or merge.
constexpr int through_phase(Axis axis) { return axis == Axis::kEastWest ? 0 : 2; }
constexpr int turn_phase(Axis axis) { return through_phase(axis) + 1; }

struct Junction {
  Vec2 centre;
  SignalTiming timing;
};

struct StreetPlan {
  // `origin` is where the spec's origin lies on the plane.
  StreetPlan(const GridSpec& spec, Vec2 origin, int district, std::uint64_t seed);

  // Of a street's nth junction.
  float junction_along_m(std::size_t nth) const { return grid.spacing_m * (static_cast<float>(nth) + 0.5F); }
  // From a street's place to the centre of the nearest junction.
  float distance_to_junction_m(float along_m) const {
    const auto nth = static_cast<float>(static_cast<int>(along_m / grid.spacing_m));
    return std::abs(along_m - grid.spacing_m * (nth + 0.5F));
  }

  // Where a street is cut into segments, from one end to the other.
  std::vector<float> cuts_m(const Street& street) const;

  GridSpec grid;
  CrossSection section;
  Vec2 centre;
  std::vector<Street> streets;
  std::vector<Junction> junctions;
  int middle_junction = 0;
};

}  // namespace harborline::sim

// The lanes of a district. Road lanes and links alternate: a link is a turn, a crossing, a taper into a turn
// lane or a U-turn, and leads to exactly one road lane.
#pragma once

#include <optional>

#include "sim/street_plan.h"

namespace harborline::sim {

struct Pose {
  Vec2 position;
  Vec2 facing;
};

class Path {
 public:
  // A straight line where the poses allow, and otherwise a smooth curve.
  Path(Pose from, Pose to);

  float length_m() const { return length_m_; }
  Pose at(float along_m) const;

 private:
  std::vector<Pose> poses_;  // Evenly spaced.
  float length_m_ = 0;
};

using LaneId = int;
inline constexpr LaneId kNoLane = -1;

struct Lane {
  Path path;
  float speed_limit_mps = 0;
  std::vector<LaneId> exits;
  LaneId source = kNoLane;         // A link's road lane.
  std::vector<LaneId> neighbours;  // The road lanes that a driver may change to.

  bool is_turn = false;       // A link from one street to another.
  bool is_left_turn = false;  // The turn lane, or the taper into it.
  bool in_hot_spot = false;
  std::optional<int> signal;  // A link with one opens in `phase`.
  int phase = 0;

  bool is_link() const { return source != kNoLane; }
};

struct LaneGraph {
  // With `gate_radius_m`, each arm of the middle junction has a gate at that distance. A gate by turns lets
  // traffic through and sends both sides back, which lets the number of vehicles inside be held steady.
  LaneGraph(const StreetPlan& plan, std::optional<float> gate_radius_m);

  std::vector<Lane> lanes;
  std::vector<SignalTiming> signals;  // The junctions', and then the gates'.
};

}  // namespace harborline::sim

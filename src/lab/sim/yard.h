// A ferry's marshalling yard at the east end of the middle quay: lanes of vehicles that stand, creep and
// board.
#pragma once

#include "city/plan.h"
#include "sim/lane_graph.h"
#include "sim/random.h"

namespace harborline::sim {

struct YardPlan {
  YardPlan(const YardSpec& yard, const StreetPlan& streets);

  // What a map has of it: a line along every few lanes.
  std::vector<Segment> segments() const;

  YardSpec spec;
  Vec2 centre;
};

// Each half of the yard calls a few vehicles from one lane at a time. They drive off past the ramp and round
// that half, and join the tail of their lane, so the yard stays full.
class Yard {
 public:
  // Numbers the bodies from `first_id`. Throws Error if the vehicles don't fit.
  Yard(const YardPlan& plan, BodyId first_id, Random random);

  void advance();
  void append_bodies(std::vector<Body>& bodies) const;

 private:
  struct Queuer {
    Body body;
    float along_m = 0;  // Of its centre, from the tail of its lane.
    float speed_mps = 0;
    float keeps_m = 0;  // To the one ahead, at rest.
    float dozes_s = 0;  // Before it notices that the one ahead has moved.
    bool called = false;
  };
  struct Circuit {
    std::vector<Path> legs;  // The lane, and then the way back to its tail.
    float length_m = 0;
    std::vector<Queuer> queuers;  // Each follows the one before, and the first the last.
    std::size_t head = 0;         // The first that has not been called.
  };
  struct Half {
    std::vector<Circuit> circuits;
    std::size_t boarding = 0;
  };
  struct Walker {
    Body body;
    float pace_mps = 0;  // Eastwards. Zero while it stands.
    float left_s = 0;    // Of this walk or rest.
  };

  Circuit circuit_of(float north_m) const;
  void fill_lanes(BodyId& next_id);
  void add_walkers(BodyId& next_id);
  void call_next(Half& half);
  void drive(Circuit& circuit, std::size_t index);
  void walk(Walker& walker);

  YardPlan plan_;
  float lane_m_;  // The length of each.
  std::array<Half, 2> halves_;
  std::vector<Walker> walkers_;
  Random random_;
};

}  // namespace harborline::sim

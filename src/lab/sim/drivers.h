#pragma once

#include "sim/lane_graph.h"
#include "sim/random.h"

namespace harborline::sim {

// The motor traffic of a district. Drivers follow each other by the intelligent driver model, and enter a
// link only after claiming it, which takes a green light, a clear junction and room in the lane beyond.
class Drivers {
 public:
  // Numbers the vehicles from `first_id`. Throws Error if they don't fit on the streets.
  Drivers(const StreetPlan& plan, const Scenario& scenario, BodyId first_id, Random random);

  void advance(double time_s);
  void append_bodies(std::vector<Body>& bodies) const;

 private:
  struct Driver {
    Body body;
    float along_m = 0;  // Of its centre.
    float speed_mps = 0;
    float right_m = 0;         // What is left of a change of lane.
    float share_of_limit = 1;  // Of the speed limit.
    float acceleration_mps2 = 2;
    std::size_t first_exit = 0;  // The exit that it tries first.
    LaneId claimed = kNoLane;
  };
  struct Queue {
    std::vector<Driver> drivers;  // Front first.
    float reserved_m = 0;         // For those here, and those who have claimed a link to here.
  };
  struct Crossing {
    int phase = 0;  // It follows the timing, but not before the last phase's claims are gone.
    int claims = 0;
    bool green = false;
    double began_s = 0;
  };
  struct Obstacle {
    float gap_m;
    float speed_mps;
  };

  void populate(int count, bool connected, bool in_hot_spot, float truck_share);
  float busyness_of(LaneId lane) const;
  void space_out(LaneId lane);
  void switch_signals(double time_s);
  void drive(LaneId lane, std::size_t index);
  bool may_claim(LaneId from, LaneId link, const Driver& driver) const;
  void try_claim(LaneId lane, Driver& driver);
  Obstacle obstacle_beyond(LaneId lane, const Driver& driver) const;
  void pass_on(LaneId lane);
  void try_change_lane(LaneId lane);
  void choose_exit(LaneId lane, Driver& driver);

  LaneGraph graph_;
  std::vector<Queue> queues_;
  std::vector<Crossing> crossings_;
  std::array<int, 2> hot_spot_surplus_{};  // Of unconnected and connected vehicles, over the scenario's.
  Vec2 middle_;                            // Where the main roads cross.
  float main_roads_;
  BodyId next_id_;
  Random random_;
};

}  // namespace harborline::sim

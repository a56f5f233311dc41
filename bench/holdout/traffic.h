// Drivers, cyclists and walkers who roam a town for ever, and cars parked in it.
#pragma once

#include <deque>
#include <span>

#include "holdout/town.h"

namespace harborline::holdout {

class Traffic {
 public:
  Traffic(const Town& town, Dice dice);

  void step();

  // Everyone, in a fixed order. Those who drive or cycle come first.
  std::span<const Body> bodies() const { return bodies_; }
  std::size_t driver_count() const { return drivers_.size(); }

 private:
  static constexpr int kWalkPhase = kWays;

  struct Lane {
    int junction = 0;  // The one that it leads to.
    int way = 0;
    int rank = 0;  // An index into kLaneOffsetM.
    Vec2 start;
    float length_m = 0;
    std::array<std::optional<int>, 3> exits;  // Left, straight on, right.
    std::deque<int> queue;                    // Front first. It includes those still turning into it.
    std::optional<int> last_out;
  };
  struct Driver {
    int lane = 0;
    float along_m = 0;  // Of its middle. Negative while it turns into the lane.
    float cruise_mps = 0;
    int turn = 0;  // An index into the lane's exits.
    int came_from = 0;
    float waited_s = 0;     // In this lane.
    bool admitted = false;  // To the junction ahead.
  };
  // Leave to cross a junction, held until the driver is through.
  struct Pass {
    int driver = 0;
    int lane = 0;
    int turn = 0;
  };
  // Each approach has the green alone, and then the walkers have it.
  struct Signal {
    int phase = 0;
    float age_s = 0;
    std::vector<Pass> passes;
  };
  struct Walker {
    int junction = 0;
    int corner = 0;  // Between this way and the next.
    Vec2 wander;     // Keeps walkers out of single file.
    float pace_mps = 0;
    float rest_s = 0;
    bool awaits_green = false;
  };

  static Body draw_body(ObjectClass kind, Dice& dice);
  void lay_lanes();
  void add_drivers(int count);
  void add_walkers(int count);
  void park_cars(float taken_share);

  void change_phase(int junction);
  void choose_turn(Driver& driver);
  int next_lane(const Driver& driver) const;
  float turn_length_m(int from, int to) const;
  bool may_enter(int index) const;
  float acceleration(int index, std::optional<int> ahead) const;
  void drive(int index, std::optional<int> ahead);
  void leave_lane(Lane& lane);
  void place(int index);

  Vec2 goal_of(const Walker& walker) const;
  void choose_goal(Walker& walker);
  void walk(Walker& walker, Body& body);

  const Town& town_;
  Dice dice_;
  std::vector<Body> bodies_;
  std::vector<Lane> lanes_;
  std::vector<Driver> drivers_;
  std::vector<Signal> signals_;
  std::vector<Walker> walkers_;
};

}  // namespace harborline::holdout

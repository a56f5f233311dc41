// Everything that stands or moves in the town. Signals serve one arm at a time, then the pedestrians.
#pragma once

#include <deque>
#include <vector>

#include "model/truth.h"
#include "raycast/town.h"

namespace harborline::raycast {

class Traffic {
 public:
  Traffic(const Town& town, std::uint64_t seed, bool jammed = false);

  void step();
  // An object's id is its index. The first connected_count() are the connected vehicles.
  const std::vector<TrueObject>& objects() const { return objects_; }
  std::size_t connected_count() const { return connected_count_; }

 private:
  static constexpr float kWalkPhase = 4;  // Phases 0 to 3 are the arms'.

  struct Lane {
    int link = 0;
    Vec2 start;
    Vec2 end;
    std::deque<int> drivers;  // Front first, with those still crossing the junction towards it.
    float taken_m = 0;
    int last_out = -1;
  };
  struct Driver {
    int lane = 0;
    int next_lane = 0;
    int link_after = 0;  // Where it will go from next_lane.
    float along_m = 0;   // Negative in the junction before the lane.
    float speed_mps = 0;
    float wish_mps = 0;
    float spacing_m = 0;  // The gap that it leaves in a queue.
    int came_from = 0;
    float crossing_m = 0;
  };
  struct Party {
    std::size_t first = 0;
    std::size_t count = 0;
    Corner goal;
    Vec2 place;
    Vec2 target;
    float speed_mps = 0;
    float rest_s = 0;
    bool awaits_signal = false;
  };

  TrueObject& add_object(ObjectClass kind);
  void add_driver(ObjectClass kind);
  void add_parked_cars(const Link& link);
  void add_party();
  int choose_link(int after);
  int choose_lane(int link, int link_after, ObjectClass kind);
  void plan_turn(int index, int link);
  float signal_phase(int junction) const;
  float free_road_m(int index, int leader) const;
  void drive(Lane& lane);
  void place_driver(int index);
  void choose_goal(Party& party);
  void walk(Party& party);

  const Town& town_;
  Dice dice_;
  std::size_t connected_count_;
  float time_s_ = 0;
  std::vector<TrueObject> objects_;
  std::vector<Driver> drivers_;  // Indexed as their objects.
  std::vector<Lane> lanes_;
  std::vector<int> first_lane_;  // By link. The cycle lane follows the others.
  std::vector<float> phase_s_;   // By junction.
  std::vector<Party> parties_;
};

}  // namespace harborline::raycast

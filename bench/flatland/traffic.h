// Vehicles that follow lanes and signals, parked cars, and pedestrians on the pavements.
#pragma once

#include "flatland/body.h"
#include "flatland/town.h"

namespace harborline::flatland {

class Traffic {
 public:
  // Appends the real bodies, connected vehicles first. The town must outlive it.
  Traffic(const Town& town, std::uint64_t seed, std::vector<Body>& bodies);

  void step(std::vector<Body>& bodies);
  int connected() const { return connected_; }
  std::string describe() const;

 private:
  struct Lane {
    int axis = 0, road = 0, sign = 1;
    int index = 0;  // From the centre line. The last is the cyclists'.
    bool operator==(const Lane&) const = default;
  };
  struct Driver {
    Lane lane, next;  // They differ if it will turn at `junction`.
    int junction = 0;
    float along_m = 0;  // Rises as it drives.
    float speed_mps = 0, wish_mps = 0, length_m = 0;
    Vec2 came_from;  // Its direction before its last turn.
    float turned_at_m = -1e6F;
  };
  struct Walker {
    std::size_t body = 0;
    int axis = 0;
    float speed_mps = 0;  // Signed.
    int pause_frames = 0;
  };

  void add_driver(ObjectClass kind, std::vector<Body>& bodies);
  void add_kerbside(ObjectClass kind, std::vector<Body>& bodies);
  Vec2 point(const Lane& lane, float along_m) const;
  float corner_m(const Driver& driver) const;
  bool green(int axis, int sign, Vec2 junction) const;
  void choose_way(Driver& driver);
  float room_m(const Driver& driver) const;
  void drive(Driver& driver);
  void place(const Driver& driver, Body& body) const;
  void walk(Walker& walker, Body& body);

  const Town& town_;
  Dice dice_;
  int connected_;
  bool rounds_corners_;
  bool keeps_apart_;  // One approach has green at a time, and turning vehicles wait for room.
  bool heavy_connected_;
  float green_s_;
  float left_share_;
  int parked_ = 0;
  int frame_ = 0;
  std::vector<Driver> drivers_;  // Of the first bodies.
  std::vector<Walker> walkers_;
};

}  // namespace harborline::flatland

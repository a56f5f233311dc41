// What can be seen from a vehicle's roof. This is the world's own geometry, and shares nothing with the
// service's estimate of it.
#pragma once

#include <array>

#include "city/city.h"
#include "sim/snapshot.h"

namespace harborline::sim {

struct Sighting {
  const Body* body = nullptr;
  float distance_m = 0;  // To its centre.
  float visible = 0;     // The share of its outline, width by height, that nothing hides.
};

// Rays by their bearings. The end may be past a whole turn.
struct Fan {
  int begin = 0;
  int end = 0;
};

// Sweeps outwards from the viewer, keeping for each bearing the skyline of all that is nearer. One for each
// thread.
class Sight {
 public:
  explicit Sight(const City& city) : city_(city) {}

  // Every other body within range, nearest first. Valid until the next call.
  std::span<const Sighting> survey(const Snapshot& snapshot, const Body& viewer, float range_m);
  // The visible share of one body, which need not be real.
  float visible_share(const Snapshot& snapshot, const Body& viewer, const Body& target);
  // Whether a building stands between the latest viewer and a place at this offset from it.
  bool behind_wall(Vec2 offset) const;

  static constexpr int kBearings = 1024;

 private:
  void gather(const Snapshot& snapshot, const Body& viewer, float range_m, BodyId except);
  void add(const Body& body, const Body& viewer);
  void sweep(const Body& viewer, float range_m);
  void sort_by_gap(float range_m);
  void raise_wall(Vec2 from, Vec2 to);
  float raise_body(const Body& body, Fan fan, const Body& viewer, float gap_m);

  const City& city_;
  std::vector<Wall> walls_;
  std::vector<const Body*> near_;
  std::vector<std::uint64_t> order_;  // The gap to each of near_ in the high half, and its index in the low.
  std::vector<std::uint64_t> unsorted_;
  std::vector<std::uint32_t> ring_starts_;
  std::vector<Fan> fans_;  // Of near_.
  std::vector<Sighting> sightings_;
  std::array<float, kBearings> wall_nearness_{};  // One over the distance to the nearest wall.
  std::array<float, kBearings> skyline_{};        // The slope of the lowest ray that passes over everything.
};

}  // namespace harborline::sim

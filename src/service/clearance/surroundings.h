// The objects and walls round one witness, as they were when it looked.
#pragma once

#include "clearance/gaze.h"
#include "clearance/keenness.h"

namespace harborline::clearance {

// Until then, a sensor's own tracker may still be confirming an object.
inline constexpr int kRoundsToConfirm = 5;

// With the margins that every box gets, it holds a box of that size whichever way that lies.
inline Size lying_any_way(Size size) {
  size.length = size.width = std::max(size.length, size.width);
  return size;
}

// Where it may stand, by what its scene says.
Footprint ground_under(const SceneObject& object);

// An object that a scene shows and no track stands for, as only unbound senders report it.
struct Untracked {
  SegmentId segment{};  // Of the scene.
  Instant shown;
  Footprint box;
  Vec2 velocity;
};

class Surroundings {
 public:
  // The witness is surely on that level.
  void gather(const City& city, const Lattice& lattice, const tracker::Voter& voter,
              const tracker::Tracks& tracks, std::span<const Untracked> untracked, Levels level, Instant now);
  // From a sensor at that offset from the witness, as east and north.
  Rays rays_from(Vec2 sensor, const Gaze& gaze, Heading ahead);
  // What it lists and lacks of the things that others see where those rays reach.
  Keenness evidence_in(const Rays& rays, float seconds) const;

 private:
  // The boxes that cast shadows, in columns, with room for more.
  std::size_t count_ = 0;
  std::vector<float> x_, y_, axis_x_, axis_y_, length_m_, width_m_, height_m_;
  std::vector<Keenness::Sample> samples_;  // Of each. One with no weight says nothing of the witness.
  std::vector<Wall> walls_;
  Screens screens_;
};

}  // namespace harborline::clearance

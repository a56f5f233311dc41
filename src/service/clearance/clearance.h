// The stage `clearance`: which ground a region's witnesses see, and find empty. It only reads the other
// stages, and does nothing until a scene's ground is asked for.
#pragma once

#include <memory>

#include "clearance/gaze.h"

namespace harborline::clearance {

class Clearance {
 public:
  Clearance();
  ~Clearance();

  // While it is, it needs the gaze of each report that casts votes.
  bool is_asked(Instant now) const { return now < asked_until_; }
  // The engine fused that report last.
  void note(const intake::Arrival& arrival, const fusion::Engine& engine, bool has_votes, Instant now) {
    if (has_votes && is_asked(now)) keep(arrival.sender.vehicle, gaze_of(arrival, engine), now);
  }
  void note(VehicleId vehicle, std::uint64_t packed_gaze, Instant now) {
    if (is_asked(now)) keep(vehicle, Gaze::of(packed_gaze), now);
  }

  // Gives a scene that was just cut its ground, if that is wanted. In a marked one, nobody sees anything.
  void describe(Scene& scene, bool is_wanted, fusion::Engine& engine, Instant now) {
    scene.ground.reset();
    if (is_wanted) scene.ground = ground_of(scene, engine, now);
  }
  static void blank_if_stale(SceneRecord& record) {
    if (record.stale && record.scene.ground) record.scene.ground->tiles.clear();
  }

 private:
  struct State;

  void keep(VehicleId vehicle, Gaze gaze, Instant now);
  SceneGround ground_of(const Scene& scene, fusion::Engine& engine, Instant now);

  Instant asked_until_ = Instant::min();
  std::unique_ptr<State> state_;
};

}  // namespace harborline::clearance

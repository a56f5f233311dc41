#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/detector_log.h"
#include "sim/perception.h"
#include "sim/sensor_family.h"
#include "sim/sight.h"

namespace harborline::sim {

// Replays a real detector's errors onto what one vehicle has in view, and tracks the result. Each object
// reads on through the log's looks at objects like it, from a random place, so runs of misses stay whole.
class LoggedDetector {
 public:
  LoggedDetector(const Rig& rig, Random random) : rig_(rig), random_(random) {}

  // Adds the objects of the frame `delay_s` into `step`. `sight` must have just surveyed `views`.
  void perceive(std::int64_t step, const Body& self, float delay_s, std::span<const Sighting> views,
                const Sight& sight, Perception& perception);

 private:
  // A Kalman filter of constant velocity. Both axes have the same covariance.
  struct Filter {
    Vec2 position;
    Vec2 velocity;
    float position_variance = 0;
    float covariance = 0;
    float velocity_variance = 0;

    void predict();
    void update(Vec2 measured, float variance);
  };
  struct Track {
    Filter filter;
    Detection latest;
    int hits = 0;
    std::int64_t detected = 0;  // The latest step in which it was.
  };
  struct Ghost {
    const LoggedGhost* logged = nullptr;
    Body body;
    std::int64_t began = 0;
  };

  void raise_ghosts(std::int64_t step, const Body& self);
  void detect(std::int64_t step, const Body& body, Vec2 eye, float delay_s, const LoggedLook& look);
  void advance(std::int64_t step, const Body& self, float delay_s, std::span<const Sighting> views,
               const Sight& sight);

  Rig rig_;
  Random random_;
  std::uint64_t salt_ = random_.bits();
  std::vector<std::pair<BodyId, Track>> tracks_;
  absl::flat_hash_map<BodyId, std::size_t> index_of_;
  std::vector<Ghost> ghosts_;
  BodyId next_ghost_ = kFirstGhost;
  std::uint32_t next_track_id_ = kFirstTrackId;
  std::int64_t step_ = -1;

  static constexpr BodyId kFirstGhost = 1U << 31;
  static constexpr std::uint32_t kFirstTrackId = 1000;  // A liar numbers its phantoms from 1.
};

}  // namespace harborline::sim

#pragma once

#include "sim/logged_detector.h"
#include "sim/perception.h"
#include "sim/sensor_family.h"
#include "sim/sight.h"

namespace harborline::sim {

// One step of a district, as its vehicles meet it.
struct Moment {
  const Snapshot& snapshot;
  std::int64_t step = 0;
  WallTime time;
  std::uint64_t seed = 0;  // The district's.
  Sky sky;

  float elapsed_s() const { return static_cast<float>(step) * kStepS; }
};

// Storage that one thread reuses from vehicle to vehicle.
struct Workspace {
  explicit Workspace(const City& city) : sight(city) {}

  Sight sight;
  Perception perception;
  std::vector<std::uint16_t> slot_of;  // By body: one more than the index of its track. Left all zero.
};

// An honest vehicle's detector, tracker and positioning. Every error persists from frame to frame.
class Sensor {
 public:
  Sensor(const Rig& rig, Random random);

  // Fills the workspace's perception with the frame `delay` after the moment, and returns what was in view.
  std::span<const Sighting> perceive(const Moment& moment, const Body& self, Duration delay,
                                     Workspace& workspace);

  // Takes out of the list what its make does not give.
  void strip(Perception& perception) const;

  const Rig& rig() const { return rig_; }
  std::uint32_t new_track_id() { return next_track_id_++; }

 private:
  struct Track {
    BodyId body = kNoBody;
    std::uint32_t id = 0;
    Vec2 error;  // Both in standard deviations.
    Vec2 velocity_error;
    float error_scale = 1;
    float size_scale = 1;
    float difficulty = 1;    // Multiplies the odds of a miss.
    float hidden_below = 0;  // The visible share under which it is lost.
    float dimmest = 1;       // Beyond this, the weather hides it.
    float visible = 0;       // At the last survey.
    bool unclassed = false;
    float miss_frames = 0;     // Left in the present run.
    std::int64_t in_view = 0;  // The latest step in which it was.
    std::int16_t confused_frames = 0;
    ObjectClass shown{};
  };
  struct Ghost {
    Body body;
    float frames = 0;
    float confidence = 0;
    Vec2 error;
    bool behind_wall = true;  // Until it has been looked for.
  };

  std::span<const Sighting> survey(const Moment& moment, const Body& self, Sight& sight);
  void locate(const Body& self, float delay_s, Perception& perception);
  void detect_all(const Moment& moment, const Body& self, float delay_s, std::span<const Sighting> sightings,
                  Workspace& workspace);
  Track start_track(const Moment& moment, const Sighting& sighting);
  float miss_odds(const Track& track, const Sighting& sighting) const;
  bool misses(Track& track, const Sighting& sighting);
  Detection detect(Track& track, const Sighting& sighting, Vec2 offset);
  void raise_ghosts(const Moment& moment, const Body& self);
  void raise_spray(const Moment& moment, std::span<const Sighting> sightings);
  void raise_ghost(ObjectClass kind, Vec2 place, Vec2 velocity, float frames);
  void report_ghosts(const Moment& moment, const Body& self, float delay_s, Workspace& workspace);

  Rig rig_;
  Random random_;
  std::vector<Track> tracks_;
  std::vector<Ghost> ghosts_;
  bool surveyed_ = false;  // In this step.
  std::vector<Sighting> recalled_;
  std::uint32_t next_track_id_ = 1;
  Drift position_drift_;
  Vec2 position_error_;  // Both in standard deviations.
  float heading_error_;
  Vec2 jump_;  // Of its position, as when satellites' signals bounce.
  int jump_frames_ = 0;
  Vec2 canyon_error_;      // In standard deviations.
  float rain_factor_ = 1;  // Multiplies its misses and ghosts now.
  std::optional<LoggedDetector> logged_;
};

}  // namespace harborline::sim

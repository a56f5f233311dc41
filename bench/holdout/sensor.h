// One honest vehicle's sensors and tracker.
#pragma once

#include "holdout/make.h"
#include "model/report.h"

namespace harborline::holdout {

// Something that isn't there, such as steam or a reflection.
struct Ghost {
  Body body;
  int frames_left = 0;
  std::uint32_t id = 0;

  // Somewhere within `reach_m` of the place, for as long as one of the spells.
  static Ghost near(Vec2 place, float reach_m, const Spells& spells, Dice& dice);
};

// A report, with the body behind each of its objects.
struct Perception {
  static constexpr int kNoBody = -1;

  Report report;
  std::vector<int> sources;
};

class Sensor {
 public:
  Sensor(const Make& make, std::size_t body_count, Dice dice);

  float range_m() const { return range_m_; }
  float fov_deg() const { return fov_deg_; }

  // Everything but the report's time and position. `shared` are this tick's new ghosts that several may see.
  Perception perceive(std::span<const Body> bodies, int self, const Sight& sight,
                      std::span<const Ghost> shared);
  // How far off it now believes itself to be.
  Vec2 drift() const { return drift_ * make_.drift_sigma_m; }
  // What it would list for a body that it saw well.
  Detection invent(const Body& body, Vec2 offset, std::uint32_t id);

 private:
  struct Track {
    int last_frame = -2;  // In which the body was in range.
    std::uint32_t id = 0;
    float luck = 0;
    int hits = 0;  // In a row, up to the number that confirms it.
    int coasted = 0;
    int missing_for = 0;
    int confused_for = 0;
    Vec2 error;
    float error_scale = 1;
    float size_scale = 1;
  };

  void start(Track& track);
  bool follow(Track& track, ObjectClass kind, const Sighting& sighting);
  bool in_spell(int& frames_left, const Spells& spells);
  Detection describe(const Body& body, Vec2 offset, const Track& track, float confidence);
  void add_ghosts(Vec2 eye, const Sight& sight, std::span<const Ghost> shared, Perception& seen);
  void keep_nearest(Perception& seen) const;
  Vec2 misturned(Vec2 true_vector) const;

  const Make& make_;
  Dice dice_;
  float range_m_;
  float fov_deg_;
  bool lists_nearest_only_;
  float frailty_;  // Some units err more often than others.
  Vec2 drift_;
  float heading_error_;
  int frame_ = 0;
  std::uint32_t next_id_ = 1;
  std::vector<Track> tracks_;  // By body.
  std::vector<Ghost> ghosts_;
};

}  // namespace harborline::holdout

// How honest sensors err. A run draws a few families, and each vehicle draws a rig from one of them.
#pragma once

#include <array>
#include <memory>

#include "sim/body.h"
#include "sim/detector_log.h"
#include "sim/random.h"
#include "sim/sky.h"

namespace harborline::sim {

// Counted in frames: a lognormal, rounded up.
class RunLength {
 public:
  RunLength(float log_median, float sigma);

  float draw(Random& random) const { return std::ceil(median_ * random.lognormal(sigma_)); }
  float mean() const { return mean_; }
  RunLength times(float factor) const { return {std::log(median_ * factor), sigma_}; }

 private:
  float median_;
  float sigma_;
  float mean_ = 0;
};

struct SensorFamily {
  SensorFamily(float grade, Random random);

  // It is drawn as a lidar.
  void become(SensorKind kind);
  void scale_errors(float factor);
  void lengthen_ghosts(float factor);

  // Frames missed for each frame detected, in clear view.
  float miss_odds(ObjectClass kind, float distance_m) const;
  const RunLength& miss_run(ObjectClass kind) const {
    return is_small(kind) ? small_miss_run : vehicle_miss_run;
  }

  static bool is_small(ObjectClass kind) {
    return kind == ObjectClass::kPedestrian || kind == ObjectClass::kCyclist;
  }

  static constexpr float kOddsStepM = 4;
  std::array<std::array<float, 32>, 3> odds_by_range{};  // Of large vehicles, other vehicles and people.
  RunLength vehicle_miss_run;
  RunLength small_miss_run;
  RunLength ghost_run;
  float ghosts_per_frame = 0;
  float range_m = 80;
  int confirm_frames = 1;  // Before a new track is reported.
  int coast_frames = 0;    // For which a track is still reported once it is hidden.

  // Standard deviations, on each axis.
  float object_sigma_m = 0;
  float velocity_sigma_mps = 0;
  float size_sigma = 0;  // A share of the size.
  float position_sigma_m = 0;
  float heading_sigma_deg = 0;
  float clock_sigma_s = 0;

  // More error of an object's place for each metre of range: x across the line of sight, and y along it.
  Vec2 sigma_per_m;
  float standing_person_odds = 1;  // Multiplies the odds of missing one.
  float unclassed_share = 0;       // Of tracks.
  bool gives_boxes = true;
  float shared_ghosts = 1;  // Multiplies the chance of listing a ghost that others list too.

  float id_switches_per_frame = 0;  // For each track.
  float confusions_per_frame = 0;
  float position_jumps_per_frame = 0;

  std::shared_ptr<const DetectorLog> log;  // If set, it replaces all of the above that concerns objects.
  bool tracked = true;                     // The log's detections go through a tracker.
};

// One vehicle's sensors and enrolment.
struct Rig {
  const SensorSpec* make = nullptr;
  const SensorFamily* family = nullptr;
  float fov_deg = 360;
  float fov_cosine = -1;  // Of half the field of view.
  bool nearest_40 = false;
  float wear = 1;  // Multiplies its misses and ghosts.
  float mounting_error_deg = 0;
  Duration clock_offset{};
  Duration phase{};  // Of its reports within a step.
  float rate_hz = 10;
  bool thinned = false;
  bool candid = false;
  int survey_every = 1;
  float keenness = 1;  // Multiplies its reach in bad weather.
  int fleet = 0;       // From 1, or 0 when it is alone in its group.

  bool faces(const Body& self, Vec2 offset, float distance_m) const {
    return dot(self.facing, offset) >= fov_cosine * distance_m - 1e-3F;
  }
  float dimness(const Sky& sky, const Body& self, const Body& other) const {
    return sky.dimness(make->kind, self, other) / keenness;
  }
  bool sees_clearly(const Sky& sky, const Body& self, const Body& other, float visible) const;
};

inline constexpr int kFleets = 4;

// Any process can work out any vehicle's rig, without running its sensors.
class Rigs {
 public:
  // Families are drawn from the run's seed, and vehicles from their district's.
  Rigs(const Scenario& scenario, std::uint64_t district_seed);

  Rig of(BodyId vehicle) const;
  // It looks all round, and is alone in its group.
  Rig of_roadside(BodyId post) const;

 private:
  struct Make {
    SensorSpec spec;
    std::vector<SensorFamily> families;
  };

  void add(const SensorSpec& spec, std::uint64_t run_seed);
  Rig draw(const Make& make, BodyId vehicle) const;

  std::uint64_t seed_;
  SendersSpec senders_;
  bool roadside_of_every_make_;
  std::vector<Make> makes_;
};

}  // namespace harborline::sim

// A make of sensor: one engineer's answers to all that the report format leaves open.
#pragma once

#include <string>
#include <vector>

#include "model/object_class.h"
#include "raycast/dice.h"

namespace harborline::raycast {

enum class Occlusion : std::uint8_t {
  kSolid,             // A ray is stopped by the boxes that it passes through.
  kTallerThanTarget,  // Whatever is nearly as tall as the target hides it.
  kTallerThanSensor,  // Whatever reaches the sensor's height, or well over the target's, hides it.
  kFlat,              // Every vehicle hides what is behind it.
};

enum class Cut : std::uint8_t { kNone, kWithRange, kSilent };  // Of the list to its nearest 40.

enum class Physics : std::uint8_t { kLidar, kRadar, kCamera };

struct Optics {
  float mast_m = 0;  // The sensor's height above the roof.
  Occlusion occlusion{};
  bool people_occlude = false;
  std::vector<float> columns;  // Across the target's outline, from -1 to 1.
  std::vector<float> rows;     // Shares of its height.
};

struct Dropouts {
  RunLaw runs;
  float start_chance = 0;  // For each frame in which the object is listed.
};

struct Make {
  bool research = false;
  Optics optics;

  float range_m = 0;
  float narrow_share = 0;  // Of vehicles, with a narrow field of view.
  Cut cut{};
  float needed_share = 0;     // Less of an object than this is never detected.
  bool graded = false;        // Above that, the chance rises with the share. Otherwise it is certain.
  float luck_lasts_s = 0;     // A poorly seen object stays found or lost for about this long.
  float recall_at_range = 0;  // For a production-grade sensor and a car.
  int confirm_frames = 0;
  int coast_frames = 0;
  Dropouts vehicle_dropouts;
  Dropouts people_dropouts;
  RunLaw ghost_runs;
  float ghost_start_chance = 0;

  float object_sigma_m = 0;  // Each axis, for a car at 30 m.
  float object_spread = 0;   // The log sigma of that between one track and another.
  float bias_share = 0;      // Of the variance, which persists.
  float bias_memory_s = 0;
  float face_pull = 0;  // How far a half-hidden box is drawn to the sensor, as a share of its length.
  float velocity_sigma_mps = 0;
  float size_spread = 0;
  float confusion = 0;  // The share of time that a track has the wrong class.
  float class_lasts_s = 0;
  float id_lasts_s = 0;

  float pose_sigma_m = 0;  // Each axis.
  float pose_memory_s = 0;
  float heading_sigma_deg = 0;
  float clock_sigma_s = 0;
  float quality_spread = 0;  // The log sigma of error rates between one vehicle and another.

  bool in_phase = false;  // All vehicles measure at the same instants.
  float loss = 0;
  float delay_s = 0;
  bool sends_ids = false;
  bool sends_velocities = false;
  bool sends_boxes = false;
  bool sends_headings = false;
  bool sends_sigma = false;
  bool sends_confidence = false;
  bool sends_own_size = false;

  std::string name;  // Empty if it is the only one.
  Physics physics = Physics::kLidar;
};

constexpr bool is_person(ObjectClass kind) {
  return kind == ObjectClass::kPedestrian || kind == ObjectClass::kCyclist;
}

Make draw_make(std::uint64_t seed, bool research);
// Two lidars, a radar and a camera. With `research`, the second lidar is of that grade.
std::vector<Make> draw_mixed_makes(std::uint64_t seed, bool research = false);
// With a factor of zero, it lists exactly what it finds.
void scale_errors(Make& make, float factor, float ghost_length);
std::string describe(const Make& make);

// The chance that the detector finds an object with this share visible, dropouts apart.
float chance_to_find(const Make& make, ObjectClass kind, float range_m, float share);

}  // namespace harborline::raycast

// A make of sensor: how it sees, how it errs and what it sends. Sigmas are for one axis.
#pragma once

#include <string>

#include "flatland/dice.h"
#include "model/object_class.h"

namespace harborline::flatland {

enum class Measure : std::uint8_t { kAngularShare, kSamplePoints, kCentreRay };

struct Optics {
  Measure measure{};
  bool discs = false;           // Bodies are discs, not boxes.
  float disc_length_share = 0;  // A disc's diameter lies this far from the body's width to its length.
  bool heights = false;         // Taller things show over lower ones.
  bool pedestrians_occlude = false;
};

struct Make {
  bool research = false;
  Optics optics;
  float needed_share = 0;      // Of an object, to detect it.
  bool graded_chance = false;  // The chance rises from nothing at `needed_share` to full in clear view.
  float range_m = 0;
  float pedestrian_range_m = 0;
  float edge_miss = 0;     // The share of frames missed at the end of the range.
  float narrow_share = 0;  // Of vehicles, with a narrow field of view.
  bool nearest_forty = false;
  bool cuts_range = false;  // A cut list also cuts the range that it claims.
  int confirm_frames = 0;
  int coast_frames = 0;

  float vehicle_miss = 0;
  float pedestrian_miss = 0.03F;  // Of a production-grade sensor.
  Runs vehicle_misses, pedestrian_misses, ghost_runs;
  float ghosts_per_s = 0;
  float shared_ghost_share = 0;
  float quality_spread = 0;  // Log-normal, between vehicles, on the rates of misses and ghosts.

  float object_sigma_m = 0;
  float bias_share = 0;  // Of the variance, that persists with an object.
  float bias_memory_s = 0;
  float error_spread = 0;    // Log-normal, between objects, on the error's size.
  bool error_grows = false;  // With range.
  float pose_sigma_m = 0;
  float heading_sigma_deg = 0;
  float pose_memory_s = 0;
  float velocity_sigma_mps = 0;
  float size_sigma = 0;  // As a share of the size.
  float id_switch = 0;   // A frame.
  float confusion = 0;
  bool confusion_sticks = false;  // Drawn for a track, not for a frame.

  bool sends_ids = false, sends_velocities = false, sends_boxes = false, sends_headings = false;
  bool sends_sigma = false, sends_confidence = false, sends_own_size = false;
  bool phased = false;  // Vehicles measure at their own moment of the 100 ms.
  float loss = 0;
  float delay_s = 0;
  float jitter_s = 0;   // The mean of an exponential extra delay.
  float straggler = 0;  // The share of reports held long enough to be overtaken.
  float clock_sigma_s = 0;

  // The share of frames in which a fully visible object is missed.
  float miss_share(ObjectClass kind, float distance_m, float quality) const;
  std::string describe() const;
};

Make draw_make(std::uint64_t seed, bool research);
// With a factor of zero, it lists exactly what it finds.
Make with_errors_scaled(Make make, float factor, float ghost_length);

}  // namespace harborline::flatland

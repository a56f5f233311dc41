// The make of the sensors in one town: how they err, and which fields they send.
#pragma once

#include "holdout/sight.h"

namespace harborline::holdout {

enum class Grade : std::uint8_t { kProduction, kResearch };

// Runs of frames, with log-normal lengths.
struct Spells {
  float chance_per_frame = 0;
  float median_frames = 1;
  float spread = 0;

  int draw_length(Dice& dice) const {
    return std::max(1, static_cast<int>(std::lround(dice.log_normal(median_frames, spread))));
  }
};

struct ClassErrors {
  Spells blinks;    // Brief misses, for each object.
  Spells dropouts;  // Long ones.
  // Recall, apart from those, falls evenly from 1 at `sure_to_m` to nothing at `blind_from_m`.
  float sure_to_m = 0;
  float blind_from_m = 0;
};

struct Fields {
  bool ids = true;
  bool velocity = true;
  bool box = true;
  bool sigma = true;
  bool confidence = true;
  bool own_size = true;
};

struct Make {
  Make(Grade grade, Dice dice);

  SightRule sight_rule{};
  float mount_m = 0;
  Fields sends;
  ClassErrors vehicles;
  ClassErrors vulnerable;
  float least_visible = 0;  // Recall rises from nothing here to 1 at a clear view.
  float luck_memory_s = 0;  // How long a poorly seen object stays found, or lost.
  int confirm_frames = 0;   // Before a new object is listed.
  int coast_frames = 0;     // After a listed one is hidden.

  Spells flickers;  // Brief ghosts, for each vehicle.
  Spells ghosts;    // Lasting ones.
  Spells confusions;
  float id_switch_chance = 0;

  float object_sigma_m = 0;  // Along each axis, at 30 m.
  float object_sigma_spread = 0;
  float object_memory_s = 0;
  float velocity_sigma_mps = 0;
  float size_sigma_share = 0;

  float drift_sigma_m = 0;
  float drift_memory_s = 0;
  float heading_sigma_deg = 0;
  float clock_sigma_s = 0;
  float delay_s = 0;
  float loss_share = 0;
};

}  // namespace harborline::holdout

#include "holdout/make.h"

namespace harborline::holdout {
namespace {

// In clear view it misses vehicles in 1% of frames and pedestrians in 3%, or a little more. In ten minutes a
// typical vehicle has a ghost and a miss that last a second, and some have longer.
void draw_production(Make& make, Dice& dice) {
  const float tail = dice.between(0.32F, 0.45F);
  make.vehicles = {
      {dice.between(0.0062F, 0.008F), 1.2F, 0.5F}, {1.3e-4F, 6.5F, tail}, 50, dice.between(100, 220)};
  make.vulnerable = {
      {dice.between(0.017F, 0.02F), 1.4F, 0.5F}, {3e-4F, 6.5F, tail}, 40, dice.between(55, 110)};
  make.confirm_frames = dice.below(3);
  make.coast_frames = dice.below(4);
  make.flickers = {dice.between(0.01F, 0.1F), 1.3F, 0.55F};
  make.ghosts = {1.7e-3F, 6.5F, tail};
  make.confusions = {dice.between(2e-4F, 1.5e-3F), 2.5F, 0.5F};
  make.id_switch_chance = dice.between(2e-4F, 3e-3F);
  make.object_sigma_m = dice.between(0.22F, 0.3F);
  make.object_sigma_spread = dice.between(0, 0.2F);
  make.velocity_sigma_mps = dice.between(0.15F, 0.5F);
  make.size_sigma_share = dice.between(0.03F, 0.09F);
}

// Bare lidar detectors, as measured on the KITTI and V2V4Real recordings.
void draw_research(Make& make, Dice& dice) {
  make.vehicles = {
      {}, {dice.between(0.015F, 0.023F), 1.2F, 1.08F}, dice.between(38, 45), dice.between(75, 90)};
  make.vulnerable = {{}, {dice.between(0.04F, 0.094F), 2, 1.13F}, dice.between(18, 24), dice.between(42, 50)};
  const bool haunted = dice.chance(0.5F);
  make.ghosts = haunted ? Spells{dice.between(0.25F, 1.7F), 1.1F, 1.2F} : Spells{0.09F, 1.3F, 0.65F};
  make.confusions = {dice.between(2e-3F, 6e-3F), 2, 0.9F};
  make.id_switch_chance = 0.02F;
  make.object_sigma_m = haunted ? 0.25F : 0.12F;
  make.object_sigma_spread = 0.5F;
  make.velocity_sigma_mps = dice.between(0.5F, 1);
  make.size_sigma_share = dice.between(0.07F, 0.14F);
}

}  // namespace

Make::Make(Grade grade, Dice dice)
    : sight_rule(dice.chance(0.6F) ? SightRule::kArea : SightRule::kMidHeight),
      mount_m(dice.between(0, 0.5F)),
      sends{dice.chance(0.75F), dice.chance(0.8F), dice.chance(0.75F),
            dice.chance(0.5F),  dice.chance(0.5F), dice.chance(0.7F)},
      least_visible(dice.between(0.05F, 0.5F)),
      luck_memory_s(dice.between(0.5F, 4)),
      object_memory_s(dice.between(0.5F, 4)),
      drift_sigma_m(dice.between(0.3F, 0.4F)),
      drift_memory_s(dice.between(8, 60)),
      heading_sigma_deg(dice.between(0.1F, 0.5F)),
      clock_sigma_s(dice.between(0.002F, 0.015F)),
      delay_s(dice.between(0.004F, 0.03F)),
      loss_share(dice.between(0, 0.015F)) {
  if (grade == Grade::kProduction) {
    draw_production(*this, dice);
  } else {
    draw_research(*this, dice);
  }
}

}  // namespace harborline::holdout

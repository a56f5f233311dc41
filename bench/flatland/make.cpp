#include "flatland/make.h"

#include <fmt/format.h>

#include <array>

#include "model/truth.h"

namespace harborline::flatland {
namespace {

constexpr float kMissRunsPerDrive = 700;  // About what a vehicle has in clear view in ten minutes.

// Runs of which about one in `count` lasts a second.
Runs reaching_a_second(float count, float tail, int longest) {
  return {tail, 9.5F / (std::pow(count, 1 / tail) - 1), longest};
}

void draw_view(Make& make, Dice& dice) {
  make.optics = {
      .measure = dice.one_of({Measure::kAngularShare, Measure::kAngularShare, Measure::kSamplePoints,
                              Measure::kSamplePoints, Measure::kCentreRay}),
      .discs = dice.chance(0.25F),
      .disc_length_share = dice.one_of({0.0F, 0.25F, 0.5F}),
      .heights = dice.chance(0.5F),
      .pedestrians_occlude = dice.chance(0.35F)};
  make.needed_share = dice.between(0.1F, 0.6F);
  make.graded_chance = dice.chance(0.5F);
  make.range_m = dice.one_of({60.0F, 70.0F, 80.0F, 80.0F, 80.0F, 100.0F});
  make.pedestrian_range_m = dice.one_of({45.0F, 50.0F, 60.0F, make.range_m});
  make.edge_miss = dice.one_of({0.05F, 0.3F, 0.65F, 0.95F});
  make.narrow_share = dice.one_of({0.0F, 0.05F, 0.15F});
  make.nearest_forty = dice.chance(0.7F);
  make.cuts_range = dice.chance(0.7F);
  make.confirm_frames = dice.one_of({0, 0, 1, 2, 3});
  make.coast_frames = dice.one_of({0, 0, 2, 3, 5});
}

void draw_production_errors(Make& make, Dice& dice) {
  const float tail = dice.between(3, 6);
  const int longest = dice.one_of({20, 25, 30, 50});
  make.vehicle_miss = 0.01F;
  make.vehicle_misses = make.pedestrian_misses = reaching_a_second(kMissRunsPerDrive, tail, longest);
  make.ghosts_per_s = dice.one_of({0.1F, 0.2F, 0.5F, 1.0F});
  make.ghost_runs = reaching_a_second(make.ghosts_per_s * 600, tail, longest);
  // "Off by 0.3 m" is read as each axis's error, or as the whole distance.
  const float axis_share = dice.one_of({1.0F, 0.71F});
  make.object_sigma_m = 0.3F * axis_share;
  make.pose_sigma_m = 0.4F * axis_share;
  make.error_spread = dice.one_of({0.0F, 0.0F, 0.3F});
  make.heading_sigma_deg = dice.between(0.1F, 0.6F);
  make.confusion = dice.one_of({0.0F, 0.005F, 0.02F});
}

// After published lidar detectors with no tracker, on KITTI or on V2V4Real.
void draw_research_errors(Make& make, Dice& dice) {
  const bool kitti = dice.chance(0.5F);
  make.confirm_frames = make.coast_frames = 0;
  make.vehicle_miss = kitti ? 0.01F : 0.05F;
  make.vehicle_misses = {2.3F, 2.4F, 42};
  make.pedestrian_misses = {2.5F, 5.2F, 58};
  make.ghost_runs = kitti ? Runs{6, 5.5F, 10} : Runs{1.8F, 1.5F, 145};
  make.ghosts_per_s = 10 * (kitti ? 0.15F : dice.between(0.6F, 4.2F)) / make.ghost_runs.mean();
  make.shared_ghost_share = 0.18F;
  make.object_sigma_m = kitti ? 0.125F : 0.39F;
  make.pose_sigma_m = dice.between(0.25F, 0.4F);
  make.error_spread = 0.6F;
  make.heading_sigma_deg = dice.between(0.3F, 1);
  make.confusion = dice.between(0.02F, 0.05F);
}

void draw_habits(Make& make, Dice& dice) {
  make.shared_ghost_share = dice.one_of({0.0F, 0.18F, 0.18F});
  make.quality_spread = dice.one_of({0.0F, 0.2F, 0.4F});
  make.bias_share = dice.one_of({0.0F, 0.5F, 0.8F});
  make.bias_memory_s = dice.one_of({1.0F, 3.5F, 3.5F, 1000.0F});
  make.error_grows = dice.chance(0.4F);
  make.pose_memory_s = dice.one_of({3.5F, 10.0F, 30.0F, 60.0F});
  make.velocity_sigma_mps = dice.between(0.1F, 0.5F);
  make.size_sigma = dice.one_of({0.0F, 0.05F, 0.1F});
  make.id_switch = dice.one_of({0.0F, 0.001F, 0.01F});
  make.confusion_sticks = dice.chance(0.5F);
  make.sends_ids = dice.chance(0.85F);
  make.sends_velocities = dice.chance(0.85F);
  make.sends_boxes = dice.chance(0.6F);
  make.sends_headings = dice.chance(make.sends_boxes ? 0.85F : 0.1F);
  make.sends_sigma = dice.chance(0.5F);
  make.sends_confidence = dice.chance(0.5F);
  make.sends_own_size = dice.chance(0.5F);
  make.phased = dice.chance(0.75F);
  make.loss = dice.one_of({0.0F, 0.01F, 0.02F, 0.05F});
  make.delay_s = dice.one_of({0.0F, 0.01F, 0.02F, 0.04F});
  make.jitter_s = dice.one_of({0.0F, 0.005F, 0.015F});
  make.straggler = dice.one_of({0.0F, 0.002F, 0.01F});
  make.clock_sigma_s = dice.one_of({0.0F, 0.003F, 0.01F, 0.02F});
}

}  // namespace

Make draw_make(std::uint64_t seed, bool research) {
  Dice dice(seed, 1);
  Make make{.research = research};
  draw_view(make, dice);
  draw_habits(make, dice);
  if (research)
    draw_research_errors(make, dice);
  else
    draw_production_errors(make, dice);
  return make;
}

Make with_errors_scaled(Make make, float factor, float ghost_length) {
  for (float* error : {&make.vehicle_miss, &make.pedestrian_miss, &make.ghosts_per_s, &make.object_sigma_m,
                       &make.pose_sigma_m, &make.heading_sigma_deg, &make.velocity_sigma_mps,
                       &make.size_sigma, &make.confusion, &make.clock_sigma_s})
    *error *= factor;
  make.ghost_runs.scale *= ghost_length;
  make.ghost_runs.longest = static_cast<int>(static_cast<float>(make.ghost_runs.longest) * ghost_length);
  return make;
}

float Make::miss_share(ObjectClass kind, float distance_m, float quality) const {
  const bool pedestrian = kind == ObjectClass::kPedestrian;
  if (research) {
    constexpr std::array kVehicle{0.0F, 0.01F, 0.06F, 0.65F};
    constexpr std::array kPedestrian{0.06F, 0.27F, 0.9F, 1.0F};
    const int band = (distance_m > 15) + (distance_m > 30) + (distance_m > 50);
    return pedestrian ? kPedestrian[band] : std::max(kVehicle[band], vehicle_miss * quality);
  }
  const float end_m = pedestrian ? pedestrian_range_m : range_m;
  if (distance_m > end_m) return 1;
  const float near = quality * (pedestrian ? pedestrian_miss : vehicle_miss);
  const float fading = std::max(0.0F, (distance_m - clear_range_m(kind)) / (end_m - clear_range_m(kind)));
  return near + (edge_miss - near) * fading;
}

std::string Make::describe() const {
  constexpr std::array kMeasures{"angle", "points", "centre"};
  return fmt::format(
      "grade={} visibility={} discs={:d} disc_length={} heights={:d} pedestrians_occlude={:d} needs={:.2f} "
      "graded={:d} range={} pedestrian_range={} edge_miss={} narrow={} nearest40={:d} cuts_range={:d} "
      "confirm={} "
      "coast={} miss={} miss_tail={:.1f} longest_miss={} ghosts_per_s={:.2f} longest_ghost={} "
      "shared_ghosts={} "
      "quality_spread={} sigma={:.2f} bias_share={} bias_s={} error_spread={} error_grows={:d} pose={:.2f} "
      "heading={:.2f} pose_s={} velocity_sigma={:.2f} size_sigma={} id_switch={} confusion={:.3f} "
      "sticks={:d} "
      "ids={:d} velocities={:d} boxes={:d} headings={:d} sigmas={:d} confidence={:d} own_size={:d} "
      "phased={:d} "
      "loss={} delay={} jitter={} stragglers={} clock={}",
      research ? "research" : "production", kMeasures.at(static_cast<std::size_t>(optics.measure)),
      optics.discs, optics.disc_length_share, optics.heights, optics.pedestrians_occlude, needed_share,
      graded_chance, range_m, pedestrian_range_m, edge_miss, narrow_share, nearest_forty, cuts_range,
      confirm_frames, coast_frames, vehicle_miss, vehicle_misses.tail, vehicle_misses.longest, ghosts_per_s,
      ghost_runs.longest, shared_ghost_share, quality_spread, object_sigma_m, bias_share, bias_memory_s,
      error_spread, error_grows, pose_sigma_m, heading_sigma_deg, pose_memory_s, velocity_sigma_mps,
      size_sigma, id_switch, confusion, confusion_sticks, sends_ids, sends_velocities, sends_boxes,
      sends_headings, sends_sigma, sends_confidence, sends_own_size, phased, loss, delay_s, jitter_s,
      straggler, clock_sigma_s);
}

}  // namespace harborline::flatland

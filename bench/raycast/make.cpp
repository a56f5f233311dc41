#include "raycast/make.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "model/truth.h"

namespace harborline::raycast {
namespace {

Optics draw_optics(Dice& dice) {
  using enum Occlusion;
  Optics optics{
      .mast_m = dice.among({0.0F, 0.1F, 0.2F, 0.3F, 0.5F}),
      .occlusion = dice.among({kSolid, kSolid, kSolid, kTallerThanTarget, kTallerThanSensor, kFlat}),
      .people_occlude = dice.chance(0.5F)};
  const int count = dice.among({3, 5, 5, 7});
  const float outermost = dice.chance(0.5F) ? 0.98F : 1 - 1 / static_cast<float>(count);
  for (int column = 0; column < count; ++column) {
    optics.columns.push_back(outermost *
                             (2 * static_cast<float>(column) / static_cast<float>(count - 1) - 1));
  }
  optics.rows = dice.among<std::vector<float>>(
      {{0.5F}, {0.75F}, {0.5F, 0.95F}, {0.17F, 0.5F, 0.83F}, {0.3F, 0.6F, 0.9F}});
  return optics;
}

Dropouts missing(float share_of_frames, RunLaw runs) {
  return {runs, share_of_frames / (1 - share_of_frames) / runs.mean()};
}

// A vehicle meets about a thousand dropouts in ten minutes, so that its longest lasts about a second.
void draw_production_errors(Make& make, Dice& dice) {
  const RunLaw runs = RunLaw::lasting_a_second(dice.between(0.0008F, 0.0014F), dice.between(3.5F, 6));
  make.vehicle_dropouts = missing(0.01F, runs);
  make.people_dropouts = missing(0.03F, runs);
  make.ghost_start_chance = dice.between(0.02F, 0.15F);
  make.ghost_runs = RunLaw::lasting_a_second(1 / (6000 * make.ghost_start_chance), dice.between(3.5F, 6));
  make.confirm_frames = dice.among({0, 1, 2, 3});
  make.coast_frames = dice.among({0, 2, 3, 5, 10});
  make.object_sigma_m = dice.between(0.28F, 0.33F);
  make.object_spread = dice.between(0, 0.3F);
  make.confusion = dice.between(0.005F, 0.04F);
}

// The laws follow the run lengths of lidar detectors without a tracker, on KITTI or on V2V4Real.
void draw_research_errors(Make& make, Dice& dice) {
  make.vehicle_dropouts = missing(dice.between(0.015F, 0.05F), {2.2F, 2.1F});
  make.people_dropouts = missing(dice.between(0.06F, 0.2F), {2.6F, 5.5F});
  const bool cluttered = dice.chance(0.5F);
  make.ghost_runs = cluttered ? RunLaw{2, 1.9F} : RunLaw{6, 4.5F};
  make.ghost_start_chance = (cluttered ? dice.between(0.6F, 4.2F) : 0.15F) / make.ghost_runs.mean();
  make.object_sigma_m = dice.between(0.2F, 0.28F);
  make.object_spread = 0.7F;
  make.confusion = dice.between(0.03F, 0.08F);
  make.luck_lasts_s = dice.between(0.2F, 0.6F);
}

// Joins the values at 15, 22, 40, 65 and 100 m with straight lines.
float by_range(const std::array<float, 5>& values, float range_m) {
  constexpr std::array<float, 5> kKnotsM{15, 22, 40, 65, 100};
  std::size_t knot = 1;
  while (knot + 1 < kKnotsM.size() && range_m > kKnotsM[knot]) ++knot;
  const float part = (range_m - kKnotsM[knot - 1]) / (kKnotsM[knot] - kKnotsM[knot - 1]);
  return std::lerp(values[knot - 1], values[knot], std::clamp(part, 0.0F, 1.0F));
}

float recall(const Make& make, ObjectClass kind, float range_m) {
  if (make.research) {
    return is_person(kind) ? by_range({1, 0.84F, 0.1F, 0, 0}, range_m)
                           : by_range({1, 1, 0.99F, 0.35F, 0}, range_m);
  }
  const float beyond = std::max(0.0F, range_m - clear_range_m(kind)) / (make.range_m - clear_range_m(kind));
  return 1 - beyond * (1 - make.recall_at_range * (is_person(kind) ? 0.4F : 1));
}

}  // namespace

Make draw_make(std::uint64_t seed, bool research) {
  Dice dice(seed, 3);
  Make make{.research = research,
            .optics = draw_optics(dice),
            .range_m = dice.among({60.0F, 70.0F, 80.0F, 80.0F, 80.0F, 100.0F}),
            .narrow_share = dice.among({0.0F, 0.05F, 0.15F}),
            .cut = dice.among(
                {Cut::kNone, Cut::kNone, Cut::kWithRange, Cut::kWithRange, Cut::kWithRange, Cut::kSilent}),
            .needed_share = dice.between(0.1F, 0.7F),
            .graded = dice.chance(0.6F),
            .luck_lasts_s = dice.among({0.2F, 0.5F, 1.0F, 2.0F, 4.0F}),
            .recall_at_range = dice.between(0.3F, 0.95F),
            .bias_share = dice.between(0.4F, 0.9F),
            .bias_memory_s = dice.among({2.0F, 4.0F, 4.0F, 15.0F}),
            .face_pull = dice.among({0.0F, 0.05F, 0.12F}),
            .velocity_sigma_mps = dice.between(0.1F, 0.5F),
            .size_spread = dice.between(0.03F, 0.12F),
            .class_lasts_s = dice.among({0.3F, 1.0F, 5.0F, 30.0F}),
            .id_lasts_s = dice.between(10, 120),
            .pose_sigma_m = dice.between(0.32F, 0.4F),
            .pose_memory_s = dice.between(8, 60),
            .heading_sigma_deg = dice.between(0.1F, 0.6F),
            .clock_sigma_s = dice.between(0.003F, 0.03F),
            .quality_spread = dice.between(0.1F, 0.4F),
            .in_phase = dice.chance(0.2F),
            .loss = dice.between(0, 0.03F),
            .delay_s = dice.between(0.005F, 0.04F),
            .sends_ids = dice.chance(0.8F),
            .sends_velocities = dice.chance(0.85F),
            .sends_boxes = dice.chance(0.7F),
            .sends_headings = dice.chance(0.7F),
            .sends_sigma = dice.chance(0.6F),
            .sends_confidence = dice.chance(0.6F),
            .sends_own_size = dice.chance(0.75F)};
  if (make.graded) make.needed_share /= 2;
  (research ? draw_research_errors : draw_production_errors)(make, dice);
  return make;
}

std::vector<Make> draw_mixed_makes(std::uint64_t seed, bool research) {
  std::vector<Make> makes;
  for (const char* name : {"lidar", "cheap-lidar", "radar", "camera"}) {
    makes.push_back(draw_make(4 * seed + makes.size(), research && makes.size() == 1));
    makes.back().name = name;
  }
  Make& cheap = makes[1];
  cheap.range_m = 60;
  cheap.vehicle_dropouts.start_chance *= 2;
  cheap.people_dropouts.start_chance *= 3;
  cheap.pose_sigma_m *= 1.5F;

  Make& radar = makes[2];
  radar.physics = Physics::kRadar;
  radar.narrow_share = 0.5F;
  radar.people_dropouts = missing(0.25F, {3, 6});
  radar.ghost_start_chance *= 3;
  radar.confusion = 0.25F;
  radar.face_pull = 0.12F;
  radar.sends_velocities = true;
  radar.sends_boxes = radar.sends_headings = false;

  Make& camera = makes[3];
  camera.physics = Physics::kCamera;
  camera.narrow_share = 0.5F;
  camera.velocity_sigma_mps *= 2;
  camera.size_spread *= 1.5F;
  return makes;
}

void scale_errors(Make& make, float factor, float ghost_length) {
  for (float* error :
       {&make.vehicle_dropouts.start_chance, &make.people_dropouts.start_chance, &make.ghost_start_chance,
        &make.object_sigma_m, &make.face_pull, &make.velocity_sigma_mps, &make.size_spread, &make.confusion,
        &make.pose_sigma_m, &make.heading_sigma_deg, &make.clock_sigma_s})
    *error *= factor;
  make.ghost_runs.scale *= ghost_length;
}

float chance_to_find(const Make& make, ObjectClass kind, float range_m, float share) {
  if (share < make.needed_share) return 0;
  const float graded = (share - make.needed_share) / (kClearlyVisible - make.needed_share);
  return recall(make, kind, range_m) * (make.graded ? std::min(1.0F, graded) : 1);
}

std::string describe(const Make& make) {
  constexpr std::array kOcclusions{"solid", "taller-than-target", "taller-than-sensor", "flat"};
  constexpr std::array kCuts{"none", "with-range", "silent"};
  const Optics& optics = make.optics;
  return fmt::format("{} occlusion={} people_occlude={} mast={}m columns={:.2f} rows={} ",
                     make.research ? "research" : "production", kOcclusions.at(raw(optics.occlusion)),
                     optics.people_occlude, optics.mast_m, fmt::join(optics.columns, ","),
                     fmt::join(optics.rows, ",")) +
         fmt::format(
             "range={}m narrow={} cut={} needed={:.2f} graded={} luck={:.1f}s far_recall={:.2f} confirm={} "
             "coast={} ",
             make.range_m, make.narrow_share, kCuts.at(raw(make.cut)), make.needed_share, make.graded,
             make.luck_lasts_s, make.recall_at_range, make.confirm_frames, make.coast_frames) +
         fmt::format(
             "miss_starts={:.4f},{:.4f} miss_law={:.1f},{:.1f} ghost_starts={:.2f} ghost_law={:.1f},{:.1f} ",
             make.vehicle_dropouts.start_chance, make.people_dropouts.start_chance,
             make.vehicle_dropouts.runs.shape, make.vehicle_dropouts.runs.scale, make.ghost_start_chance,
             make.ghost_runs.shape, make.ghost_runs.scale) +
         fmt::format("sigma={:.2f}m spread={:.2f} bias={:.2f}/{}s face_pull={} velocity={:.2f} size={:.2f} ",
                     make.object_sigma_m, make.object_spread, make.bias_share, make.bias_memory_s,
                     make.face_pull, make.velocity_sigma_mps, make.size_spread) +
         fmt::format(
             "confusion={:.3f}/{}s id={:.0f}s pose={:.2f}m/{:.0f}s heading={:.2f}deg clock={:.3f}s "
             "quality={:.2f} ",
             make.confusion, make.class_lasts_s, make.id_lasts_s, make.pose_sigma_m, make.pose_memory_s,
             make.heading_sigma_deg, make.clock_sigma_s, make.quality_spread) +
         fmt::format(
             "in_phase={} loss={:.3f} delay={:.3f}s ids={} velocities={} boxes={} headings={} sigmas={} "
             "confidences={} own_size={}",
             make.in_phase, make.loss, make.delay_s, make.sends_ids, make.sends_velocities, make.sends_boxes,
             make.sends_headings, make.sends_sigma, make.sends_confidence, make.sends_own_size);
}

}  // namespace harborline::raycast

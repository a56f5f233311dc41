#include "sim/forger.h"

namespace harborline::sim {
namespace {

const Drift kPhantomDrift(3.5F);
constexpr float kPhantomSigmaM = 0.2F;
constexpr float kHugeSigmaM = 25;
constexpr float kLowConfidence = 0.05F;
constexpr float kClockGain = 0.5F;  // Seconds gained each second, with false times.
constexpr float kFeignedJumpM = 7;
constexpr std::uint32_t kOccluderId = 1'000'000;

// Stretches the nearer object that is closest to the line of sight until it lies across that line.
void enlarge_occluder(Vec2 offset, Perception& perception) {
  constexpr float kLongestM = 100;
  const float distance_m = norm(offset);
  const Vec2 ray = offset * (1 / distance_m);
  const auto aside_m = [&](const Detection& object) {
    const float along_m = dot(object.offset, ray);
    return along_m > 2 && along_m < distance_m - 2 ? std::abs(cross(ray, object.offset)) : INFINITY;
  };
  const auto occluder = std::ranges::min_element(perception.report.objects, {}, aside_m);
  if (occluder == perception.report.objects.end() || std::isinf(aside_m(*occluder))) return;
  occluder->heading_deg = heading_of(right_of(ray));
  occluder->size = {std::min(2 * aside_m(*occluder) + 10, kLongestM), 2.5F, 4};
}

}  // namespace

bool Forger::forge(const Body& self, float delay_s, Sensor& sensor, Perception& perception) {
  const LiarSpec& spec = plot_->spec();
  if (spec.excuse == Excuse::kFalseTime)
    perception.report.measured += from_seconds(kClockGain * plot_->told_for_s());
  if (!plot_->under_way()) return false;

  const Vec2 offset = plot_->target().position_after(delay_s) - self.position_after(delay_s);
  const bool in_range = norm(offset) < perception.report.range_m;
  const bool lied = plot_->telling() && falsify(offset, sensor, perception);
  if (plot_->telling() && in_range) excuse(self, offset, perception);
  if (spec.new_ids) {
    for (Detection& object : perception.report.objects) object.id = sensor.new_track_id();
  }
  return lied;
}

bool Forger::falsify(Vec2 offset, Sensor& sensor, Perception& perception) {
  const LiarSpec& spec = plot_->spec();
  if (spec.lie == LieKind::kPhantom) return invent(offset, sensor, perception);
  if (spec.lie == LieKind::kOwnPosition && offset == Vec2{}) {
    // Its objects stay where they really are, so that it can't be taken for a lost position.
    perception.position += plot_->shift();
    for (Detection& object : perception.report.objects) object.offset = object.offset - plot_->shift();
    return true;
  }
  const auto source = std::ranges::find(perception.sources, plot_->target().id);
  if (source == perception.sources.end()) return false;
  const auto index = static_cast<std::size_t>(source - perception.sources.begin());
  Detection& object = perception.report.objects[index];
  if (spec.lie == LieKind::kHidden) {
    perception.remove(index);
  } else if (spec.lie == LieKind::kResized) {
    object.size = {object.size.length * spec.scale, object.size.width * spec.scale,
                   object.size.height * spec.scale};
  } else if (spec.lie == LieKind::kReclassified) {
    object.kind = spec.as;
  } else if (spec.lie == LieKind::kVelocity) {
    object.velocity =
        object.velocity.value_or(plot_->target().velocity) + plot_->direction() * spec.speed_mps;
  } else {
    object.offset += plot_->shift();
  }
  return true;
}

bool Forger::invent(Vec2 offset, Sensor& sensor, Perception& perception) {
  const Body& phantom = plot_->target();
  const float distance_m = norm(offset);
  const Body facing{.facing = direction_of(perception.report.heading_deg)};
  if (distance_m > perception.report.range_m || !sensor.rig().faces(facing, offset, distance_m)) return false;
  if (!phantom_id_) phantom_id_ = sensor.new_track_id();
  error_ = kPhantomDrift.next(error_, random_);
  perception.add({.id = phantom_id_,
                  .kind = phantom.kind,
                  .offset = offset + error_ * kPhantomSigmaM,
                  .velocity = phantom.velocity + random_.noise_2d() * 0.2F,
                  .heading_deg = phantom.heading_deg,
                  .size = phantom.size,
                  .sigma_m = sensor.rig().family->object_sigma_m,
                  .confidence = random_.uniform(0.8F, 0.95F)},
                 kNoBody);
  return true;
}

void Forger::excuse(const Body& self, Vec2 offset, Perception& perception) const {
  Report& report = perception.report;
  const float distance_m = std::max(norm(offset), 1.0F);
  const float bearing_deg =
      std::acos(std::clamp(dot(self.facing, offset) / distance_m, -1.0F, 1.0F)) / kRadiansPerDegree;
  switch (plot_->spec().excuse) {
    case Excuse::kRange:
      report.range_m = std::max(1.0F, gap_to(plot_->target(), self.position) - 2);
      break;
    case Excuse::kFieldOfView:
      report.fov_deg = std::clamp(2 * (bearing_deg - 20), 1.0F, report.fov_deg);
      break;
    case Excuse::kInventedOccluder:
      perception.add(
          {kOccluderId, ObjectClass::kTruck, offset * 0.5F, (self.velocity + plot_->target().velocity) * 0.5F,
           heading_of(right_of(offset)), typical_size(ObjectClass::kTruck)},
          kNoBody);
      break;
    case Excuse::kEnlargedOccluder:
      enlarge_occluder(offset, perception);
      break;
    case Excuse::kSigma:
      report.sigma_m = kHugeSigmaM;
      for (Detection& object : report.objects) object.sigma_m = kHugeSigmaM;
      break;
    case Excuse::kConfidence:
      for (Detection& object : report.objects) object.confidence = kLowConfidence;
      break;
    case Excuse::kLostPosition:
      // Every other second, the whole report misfits.
      if (static_cast<int>(plot_->told_for_s()) % 2 == 1)
        perception.position += right_of(self.facing) * kFeignedJumpM;
      break;
    case Excuse::kNone:
    case Excuse::kFalseTime:
    case Excuse::kFlood:
      break;
  }
}

}  // namespace harborline::sim

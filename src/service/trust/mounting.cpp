#include "trust/mounting.h"

#include "base/lanes.h"
#include "trust/parameters.h"
#include "trust/pose.h"

namespace harborline::trust {
namespace {

// Any sensor looks down by this slope, which is 13 degrees. Less frees more hiders on high vehicles.
constexpr float kSureSlope = 0.23F;
// A vehicle is believed to be so many times as large as witnesses see it, and no larger than the second.
constexpr float kMostSizeTimes = 1.2F;
constexpr Size kLargestBody{40, 3, 4.5F};
// What it has seen shows sight a little farther in, or an error of place would excuse dropping that very
// object.
constexpr float kShownShare = 0.85F;
// Of the blind circle's radius. Slower learning lets one stray sighting decide less.
constexpr float kLearntMps = 12;
constexpr float kFadeMps = 0.05F;
constexpr float kBehindTheFrontM = 0.2F;

}  // namespace

Mounting::Mounting(const Examination& examination, float step_s, sight::Precedent& precedent) {
  if (examination.sender.station == Station::kRoadside) return;
  Floats size = lanes_of(size_or_typical(examination.report.size, ObjectClass::kCar));
  if (const Look* body = own_body(examination);
      body != nullptr && body->others.seen >= 2 && body->reference.kind != ObjectClass::kUnknown) {
    const Floats seen = lanes_of(size_or_typical(body->reference.size, body->reference.kind));
    size = lanes_of(examination.report.size) > 0 ? lesser(size, seen * kMostSizeTimes) : seen;
  }
  const Size believed = size_of(lesser(size, lanes_of(kLargestBody)));
  front_ = heading_of(examination).value_or(Vec2{}) * (believed.length / 2 - kBehindTheFrontM);
  height_m_ = believed.height + kMastM;
  sensor_ = examination.position;

  // A tracker carries on what passes out of view, so only what keeps its place shows anything.
  const Vec2 velocity = velocity_of(examination).value_or(Vec2{});
  const float widest_m = height_m_ / kSureSlope;
  float seen_m = 0;
  for (const Look& look : examination.looks.claimed()) {
    if (lists(look) && look.others.seen > 0 &&
        norm_squared(look.reference.velocity - velocity) < square(kCreepMps))
      seen_m = std::max(seen_m, widest_m - ground_behind_m(look.reference));
  }
  float& inward_m = precedent.inward_m;
  inward_m = std::clamp(seen_m, inward_m - kFadeMps * step_s, inward_m + kLearntMps * step_s);
  blind_m_ = kShownShare * (widest_m - inward_m);
}

float Mounting::ground_behind_m(const Figure& object) const {
  const Size size = size_or_typical(object.size, object.kind);
  if (size.height >= height_m_) return INFINITY;
  return (norm(object.position - sensor_) + size.length / 2) * height_m_ / (height_m_ - size.height);
}

}  // namespace harborline::trust

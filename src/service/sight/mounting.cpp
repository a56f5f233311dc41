#include "sight/mounting.h"

#include "base/lanes.h"
#include "sight/ballot.h"
#include "sight/pose.h"

namespace harborline::sight {
namespace {

// A vehicle is believed to be so many times as large as witnesses see it, and no larger than the second.
constexpr float kMostSizeTimes = 1.2F;
constexpr Size kLargestBody{19, 3, 4.5F};
// What it has seen shows sight a little farther in, or an error of place would excuse dropping that very
// object.
constexpr float kShownShare = 0.85F;
// Of the blind circle's radius. Slower learning lets one stray sighting decide less.
constexpr float kLearntMps = 12;
constexpr float kFadeMps = 0.05F;
constexpr float kBehindTheFrontM = 0.2F;
constexpr float kCoastS = 0.5F;

// How far ahead of its centre a sensor with the claimed field could be, and still see all that others
// confirm.
float foremost_m(const Examination& examination, Vec2 ahead) {
  const Vec2 edge = direction_of(std::clamp(examination.report.fov_deg / 2, 1.0F, 179.0F));
  float most_m = INFINITY;
  for (const Look& look : examination.looks.claimed()) {
    if (look.listing != Listing::kListed || look.others.seen == 0) continue;
    const Figure& object = look.reference;
    const Vec2 passing = object.velocity - velocity_of(examination).value_or(Vec2{});
    const Vec2 offset = object.position - examination.position;
    const float slack_m = size_or_typical(object.size, object.kind).length / 2 + norm(passing) * kCoastS;
    most_m =
        std::min(most_m, dot(offset, ahead) + (slack_m - std::abs(cross(offset, ahead)) * edge.y) / edge.x);
  }
  return std::max(most_m, 0.0F);
}

}  // namespace

Mounting::Mounting(const Examination& examination, float step_s, Precedent& precedent) {
  if (examination.sender.station == Station::kRoadside) return;
  Floats size = lanes_of(size_or_typical(examination.report.size, ObjectClass::kCar));
  if (const Look* body = witnessed_body(examination);
      body != nullptr && body->reference.kind != ObjectClass::kUnknown) {
    const Floats seen = lanes_of(size_or_typical(body->reference.size, body->reference.kind));
    size = lanes_of(examination.report.size) > 0 ? lesser(size, seen * kMostSizeTimes) : seen;
  }
  const Size believed = size_of(lesser(size, lanes_of(kLargestBody)));
  const Vec2 ahead = heading_of(examination).value_or(Vec2{});
  // With several sensors, what one of them sees doesn't place another.
  const bool has_several = examination.report.ground.is_given();
  const float end_m = believed.length / 2 - kBehindTheFrontM;
  const float front_m = std::min(end_m, has_several ? INFINITY : foremost_m(examination, ahead));
  ends_.front() = {ahead * front_m, has_several || front_m >= kLongestCarM / 2};
  // One that has no view astern is not behind the middle.
  ends_.back() = {ahead * (has_several || examination.report.fov_deg > 180 ? -end_m : 0), has_several};
  height_m_ = believed.height + kMastM;
  sensor_ = examination.position;

  const Vec2 velocity = velocity_of(examination).value_or(Vec2{});
  const float widest_m = height_m_ / kSureSlope;
  float seen_m = 0;
  for (const Look& look : examination.looks.claimed()) {
    if (!is_confirmed(look)) continue;
    const Vec2 offset = look.reference.position - sensor_;
    const float closing_mps = dot(velocity - look.reference.velocity, offset) / (norm(offset) + 0.1F);
    // A tracker carries on what passes under the view, so that shows only where it was a moment ago.
    Figure shown = look.reference;
    const bool closes = closing_mps > kCreepMps;
    if (closes) shown.position += (velocity - shown.velocity) * kCoastS;
    seen_m = std::max(seen_m, widest_m - ground_behind_m(shown) / (closes ? kShownShare : 1));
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

}  // namespace harborline::sight

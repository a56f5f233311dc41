#include "v2x/header_check.h"

#include <algorithm>

namespace harborline::v2x {
namespace {

// Of the means. Longer bears with noisier places, and passes on a wrong header for longer.
constexpr Duration kMemory = 1s;
// A header may be off by this speed, and this share of the true one. The judge allows a little more.
constexpr float kHarmlessMps = 1;
constexpr float kHarmlessShare = 0.1F;
// A slower sender shows too little of its heading, or of a speed that is stuck at zero.
constexpr float kTellingMps = 2;

float harmless_at(float speed_mps) { return kHarmlessMps + kHarmlessShare * speed_mps; }

// The velocity is along a heading, and across it.
bool belies_heading(Vec2 velocity) {
  return std::abs(velocity.y) > harmless_at(norm(velocity)) || velocity.x < -kSurelyForwardsMps;
}

}  // namespace

void HeaderCheck::weigh(const Stretch& stretch) {
  const StatedMotion& first = stretch.first;
  const StatedMotion& last = stretch.last;
  const auto share = static_cast<float>(std::min(seconds(stretch.since_the_last) / seconds(kMemory), 1.0));
  if (first.heading_deg && last.heading_deg) {
    const float turn_deg = std::remainder(*last.heading_deg - *first.heading_deg, 360.0F);
    weigh_heading(stretch, direction_of(*first.heading_deg + turn_deg / 2), share);
  }
  if (first.speed_mps && last.speed_mps)
    weigh_speed(stretch, (*first.speed_mps + *last.speed_mps) / 2, share);
}

void HeaderCheck::weigh_speed(const Stretch& stretch, float stated_mps, float share) {
  const std::optional<float> heading_deg =
      stretch.heading_deg ? stretch.heading_deg : believed(stretch.last).heading_deg;
  const float speed_mps = norm(stretch.velocity);
  const float along_mps = heading_deg ? dot(stretch.velocity, direction_of(*heading_deg)) : speed_mps;
  const float harmless_mps = harmless_at(speed_mps);
  speed_error_mps_ += (stated_mps - along_mps - speed_error_mps_) * share;
  speed_.fits_now = std::abs(stated_mps - along_mps) <= harmless_mps;
  speed_.checked += share;
  if (std::abs(speed_error_mps_) > harmless_mps) speed_.is_belied = true;
  if (std::abs(speed_error_mps_) < harmless_mps / 2 && std::abs(stated_mps) >= kTellingMps)
    speed_.is_belied = false;
}

void HeaderCheck::weigh_heading(const Stretch& stretch, Vec2 stated, float share) {
  const Vec2 latest =
      stretch.is_steady ? Vec2{dot(stretch.velocity, stated), cross(stretch.velocity, stated)} : Vec2{};
  velocity_ += (latest - velocity_) * share;
  heading_.fits_now = norm(latest) < kSurelyForwardsMps || !belies_heading(latest);
  heading_.checked += share;
  if (belies_heading(velocity_)) heading_.is_belied = true;
  if (velocity_.x < kTellingMps || std::abs(velocity_.y) > kHarmlessShare * velocity_.x) return;
  heading_.is_belied = false;
  is_heading_borne_out_ = true;
}

// Nothing can check the heading of a sender that has not moved, but a blank one is zero.
StatedMotion HeaderCheck::believed(StatedMotion stated) const {
  if (!speed_.is_believed()) stated.speed_mps.reset();
  if (!heading_.is_believed() || (!is_heading_borne_out_ && stated.heading_deg == 0))
    stated.heading_deg.reset();
  return stated;
}

}  // namespace harborline::v2x

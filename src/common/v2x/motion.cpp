#include "v2x/motion.h"

#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// A longer baseline has less noise, and lags more in a turn or under braking.
constexpr Duration kBaseline = 400ms;
constexpr Duration kLongestBaseline = 2500ms;
constexpr Duration kLeastSpacing = 20ms;
// No vehicle backs up so fast. Less knows a slow one's heading sooner, and may turn it round.
constexpr float kSurelyForwardsMps = 5;
// A slower one's heading is followed from each step of this length. Shorter lets a wandering fix turn it.
constexpr float kStepM = 3;
// A step that lies further off its axis than 45 degrees shows that the heading is no longer known.
constexpr float kLeastCosine = 0.7F;
// Less lets a wandering fix pass for a turn, and more overlooks a slower one.
constexpr float kMovingMps = 1;
// The judge allows for so much.
constexpr float kHarmlessLagDeg = 4;

}  // namespace

void Motion::follow_heading(Vec2 velocity, LatLon place) {
  // One bad fix moves only one half of the baseline.
  const Fix& middle = fixes_[(fixes_.size() - 1) / 2];
  const auto keeps_pace = [&](const Fix& from, const Fix& to) {
    return 2 * dot(step_between(from.place, to.place), velocity) >=
           norm_squared(velocity) * seconds(to.time - from.time);
  };
  if (!keeps_pace(fixes_.front(), middle) || !keeps_pace(middle, fixes_.back())) return;
  if (norm(velocity) >= kMovingMps) course_deg_ = heading_of(velocity);
  if (norm(velocity) >= kSurelyForwardsMps) {
    heading_deg_ = heading_of(velocity);
    headed_at_ = place;
  }
  if (!heading_deg_) return;
  const Vec2 step = step_between(headed_at_, place);
  if (norm(step) < kStepM) return;
  const float cosine = dot(step, direction_of(*heading_deg_)) / norm(step);
  heading_deg_ = std::abs(cosine) >= kLeastCosine ? std::optional(heading_of(step * cosine)) : std::nullopt;
  headed_at_ = place;
}

void Motion::allow_for_a_turn(Report& report) const {
  if (!is_guessed_ || !heading_deg_ || !course_deg_ || report.fov_deg >= 360) return;
  // The course lags too, by no more than it leads the heading.
  const float lag_deg = 2 * std::abs(std::remainder(*course_deg_ - *heading_deg_, 180.0F));
  if (lag_deg <= kHarmlessLagDeg) return;
  report.fov_deg = std::max(report.fov_deg - 2 * lag_deg, 0.0F);
  report.sector_is_partial = true;
}

void Motion::complete(Report& report) {
  const WallTime now = report.measured;
  if (!fixes_.empty() && std::chrono::abs(now - fixes_.back().time) > kLongestBaseline) *this = {};
  is_guessed_ = !report.heading();
  if (fixes_.empty() || now - fixes_.back().time >= kLeastSpacing) fixes_.push_back({now, report.position});
  while (fixes_.size() > 1 && now - fixes_[1].time >= kBaseline) fixes_.pop_front();

  if (const Duration baseline = now - fixes_.front().time; baseline >= kBaseline / 2) {
    const Vec2 velocity =
        step_between(fixes_.front().place, report.position) * static_cast<float>(1 / seconds(baseline));
    if (norm(velocity) <= kMaxSpeedMps) {
      follow_heading(velocity, report.position);
      if (!report.heading() && heading_deg_) report.heading_deg = *heading_deg_;
      if (!report.speed())
        report.speed_mps =
            report.heading() ? dot(velocity, direction_of(report.heading_deg)) : norm(velocity);
    }
  }
  if (!report.heading()) report.heading_deg = heading_deg_.value_or(kUnknownHeadingDeg);
}

}  // namespace harborline::v2x

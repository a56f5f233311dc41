#include "v2x/motion.h"

#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// A longer baseline has less noise, and lags more in a turn or under braking.
constexpr Duration kBaseline = 400ms;
constexpr Duration kLongestBaseline = 2500ms;
constexpr Duration kLeastSpacing = 20ms;
// Under this, a wandering fix would turn a standing vehicle round.
constexpr float kLeastSpeedForHeadingMps = 2;

}  // namespace

void Motion::complete(Report& report) {
  const WallTime now = report.measured;
  if (!fixes_.empty() && std::chrono::abs(now - fixes_.back().time) > kLongestBaseline) *this = {};
  if (fixes_.empty() || now - fixes_.back().time >= kLeastSpacing) fixes_.push_back({now, report.position});
  while (fixes_.size() > 1 && now - fixes_[1].time >= kBaseline) fixes_.pop_front();

  if (const Duration baseline = now - fixes_.front().time; baseline >= kBaseline / 2) {
    const Vec2 velocity =
        step_between(fixes_.front().place, report.position) * static_cast<float>(1 / seconds(baseline));
    if (norm(velocity) <= kMaxSpeedMps) {
      if (norm(velocity) >= kLeastSpeedForHeadingMps) heading_deg_ = heading_of(velocity);
      if (!report.speed())
        report.speed_mps =
            report.heading() ? dot(velocity, direction_of(report.heading_deg)) : norm(velocity);
    }
  }
  if (!report.heading()) report.heading_deg = heading_deg_.value_or(kUnknownHeadingDeg);
}

}  // namespace harborline::v2x

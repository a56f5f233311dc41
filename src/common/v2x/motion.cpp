#include "v2x/motion.h"

#include <algorithm>
#include <utility>

#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// A longer baseline has less noise, and lags more in a turn or under braking.
constexpr Duration kBaseline = 400ms;
constexpr Duration kLongestBaseline = 2500ms;
constexpr Duration kLeastSpacing = 20ms;
// A slower one's heading is followed from each step of this length. Shorter lets a wandering fix turn it.
constexpr float kStepM = 3;
// A step that lies further off its axis than 45 degrees shows that the heading is no longer known.
constexpr float kLeastCosine = 0.7F;
// Less lets a wandering fix pass for a turn, and more overlooks a slower one.
constexpr float kMovingMps = 1;
// The judge allows for so much.
constexpr float kHarmlessLagDeg = 4;
// The scatter of its fixes makes no step of so many of its sigmas. Fewer gives a heading to one that stands,
// and more lengthens a noisy one's baseline.
constexpr float kSureSigmas = 5;
// The scatter is the median of so many, which one bad fix does not move.
constexpr std::size_t kKinks = 41;

}  // namespace

// Of three fixes in a row, the middle lies off the line between the others by 0.87 of a step's sigma, on each
// axis. The median of that distance is 1.18 times as much, so about that sigma.
void Motion::note_scatter() {
  if (fixes_.size() < 3) return;
  const Fix& first = fixes_.end()[-3];
  const Fix& middle = fixes_.end()[-2];
  const Fix& last = fixes_.back();
  const auto share = static_cast<float>(seconds(middle.time - first.time) / seconds(last.time - first.time));
  kinks_m_.push_back(
      norm(step_between(first.place, middle.place) - step_between(first.place, last.place) * share));
  if (kinks_m_.size() > kKinks) kinks_m_.erase(kinks_m_.begin());
  std::array<float, kKinks> sorted{};
  std::ranges::partial_sort_copy(kinks_m_, sorted);
  // The median of a few may be far too low.
  const auto count = static_cast<float>(kinks_m_.size());
  sure_step_m_ = kSureSigmas * (1 + kSureSigmas / count) * sorted[kinks_m_.size() / 2];
}

// One bad fix moves only one half of the baseline.
bool Motion::is_steady(Vec2 velocity) const {
  const Fix& middle = fixes_[(fixes_.size() - 1) / 2];
  const auto keeps_pace = [&](const Fix& from, const Fix& to) {
    return 2 * dot(step_between(from.place, to.place), velocity) >=
           norm_squared(velocity) * seconds(to.time - from.time);
  };
  return keeps_pace(fixes_.front(), middle) && keeps_pace(middle, fixes_.back());
}

void Motion::follow_heading(Vec2 velocity, float way_m, LatLon place) {
  if (norm(velocity) >= kMovingMps) course_deg_ = heading_of(velocity);
  if (norm(velocity) >= kSurelyForwardsMps) {
    heading_deg_ = heading_of(velocity);
    headed_over_m_ = way_m;
    headed_at_ = place;
  }
  if (!heading_deg_) return;
  const Vec2 step = step_between(headed_at_, place);
  if (norm(step) < std::max(kStepM, sure_step_m_)) return;
  const float cosine = dot(step, direction_of(*heading_deg_)) / norm(step);
  heading_deg_ = std::abs(cosine) >= kLeastCosine ? std::optional(heading_of(step * cosine)) : std::nullopt;
  headed_over_m_ = norm(step);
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

std::optional<Vec2> Motion::measure(const Report& report, const StatedMotion& header) {
  const WallTime now = report.measured;
  // A silence says nothing of the sender's stack.
  if (!fixes_.empty() && std::chrono::abs(now - fixes_.back().time) > kLongestBaseline)
    header_ = std::exchange(*this, {}).header_;
  const Duration since_the_last = fixes_.empty() ? kLongestBaseline : now - fixes_.back().time;
  if (since_the_last >= kLeastSpacing) {
    fixes_.push_back({now, report.position, header});
    note_scatter();
  }
  // The first few fixes may have lined up by chance.
  if (headed_over_m_ < sure_step_m_ * (kSureSigmas - 1) / kSureSigmas) heading_deg_.reset();
  const double wanted_s =
      std::clamp<double>(sure_step_m_ / kSurelyForwardsMps, seconds(kBaseline), seconds(kLongestBaseline));
  while (fixes_.size() > 1 && seconds(now - fixes_[1].time) >= wanted_s) fixes_.pop_front();

  const Duration baseline = now - fixes_.front().time;
  if (baseline < kBaseline / 2) return std::nullopt;
  const Vec2 way = step_between(fixes_.front().place, report.position);
  const Vec2 velocity = way * static_cast<float>(1 / seconds(baseline));
  if (!(norm(velocity) <= kMaxSpeedMps)) return std::nullopt;
  const bool is_sure = is_steady(velocity);
  if (is_sure && norm(way) >= sure_step_m_) follow_heading(velocity, norm(way), report.position);
  if (since_the_last >= kLeastSpacing)
    header_.weigh({fixes_.front().header, header, velocity, report.heading(), is_sure, since_the_last});
  return velocity;
}

void Motion::complete(Report& report, const StatedMotion& header) {
  const std::optional<Vec2> velocity = measure(report, header);
  const auto [speed_mps, heading_deg] = header_.believed(header);
  is_guessed_ = !report.heading() && !heading_deg;
  if (!report.heading()) report.heading_deg = heading_deg.value_or(heading_deg_.value_or(kUnknownHeadingDeg));
  if (speed_mps) report.speed_mps = *speed_mps;
  if (velocity && !report.speed())
    report.speed_mps = report.heading() ? dot(*velocity, direction_of(report.heading_deg)) : norm(*velocity);
}

}  // namespace harborline::v2x

#include "sim/thinner.h"

#include "model/truth.h"

namespace harborline::sim {
namespace {

constexpr float kMovedM = 4;
constexpr float kSpeedChangeMps = 0.5F;
constexpr float kTurnDeg = 4;
constexpr Duration kSlack = 10ms;  // So that a report due on the very interval isn't put off by one more.
constexpr Duration kForgottenAfter = 2s;

bool has_changed(Vec2 from, Vec2 to) {
  const bool has_direction = std::min(norm(from), norm(to)) > kSpeedChangeMps;
  return std::abs(norm(to) - norm(from)) > kSpeedChangeMps ||
         (has_direction && std::abs(std::remainder(heading_of(to) - heading_of(from), 360.0F)) > kTurnDeg);
}

}  // namespace

bool Said::is_outdated_by(const Said& now, Duration longest) const {
  return now.time - time + kSlack >= longest || norm(now.position - position) > kMovedM ||
         has_changed(velocity, now.velocity);
}

void Thinner::thin(Vec2 sender, Report& report) {
  absl::erase_if(listed_,
                 [&](const auto& entry) { return report.measured - entry.second.time > kForgottenAfter; });
  std::erase_if(report.objects, [&](const Detection& object) {
    if (!object.id) return false;
    const Said now{report.measured, sender + object.offset, object.velocity.value_or(Vec2{})};
    const auto [entry, is_new] = listed_.try_emplace(*object.id, now);
    Said& last = entry->second;
    const bool due = is_new || last.is_outdated_by(now, thinned_interval(object.kind));
    if (due) last = now;
    return !due;
  });
}

}  // namespace harborline::sim

#include "v2x/poles.h"

#include "v2x/parts.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// Longer bridges longer silences of a pole, and leaves a unit that has moved at its old place for longer.
constexpr Duration kPoleLasts = 5s;
// More serves poles that are further apart, and takes more of their objects beyond a report's limits.
constexpr float kFarthestPoleM = kMaxOffsetM / 2;
// East and north together. Less lets a wandering fix swap two poles, and more leaves the choice to chance.
constexpr float kSurelySouthWestM = 2;

}  // namespace

bool Poles::applies_to(const Report& list) const {
  const auto is_recent = [&](WallTime date) { return std::chrono::abs(list.measured - date) <= kPoleLasts; };
  return is_recent(scattered_at_) && is_recent(given_at_) && are_apart(position_, list.position) &&
         norm(step_between(position_, list.position)) <= kFarthestPoleM;
}

void Poles::note(const Report& part, bool is_scattered) {
  if (is_scattered) scattered_at_ = part.measured;
  if (applies_to(part)) {
    const Vec2 step = step_between(position_, part.position);
    if (step.x + step.y > -kSurelySouthWestM) return;
  }
  position_ = part.position;
  given_at_ = part.measured;
}

bool Poles::bring_together(Report& list) const {
  if (!applies_to(list)) return false;
  const Vec2 step = step_between(position_, list.position);
  for (Detection& object : list.objects) object.offset += step;
  list.position = position_;
  return true;
}

}  // namespace harborline::v2x

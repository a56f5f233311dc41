#include "sight/clutter.h"

#include "sight/ballot.h"
#include "sight/pose.h"
#include "sight/watches.h"

namespace harborline::sight {
namespace {

constexpr float kLowestScreenM = 1.2F;
constexpr float kMarginM = 0.3F;

bool is_lone_clutter(const Look& look) {
  return lists_alone(look) && look.claim.size.length > 0 && !family_of(look.claim);
}

bool stands(Vec2 velocity) { return norm_squared(velocity) < square(kCreepMps); }

bool is_a_screen(const Look& look) {
  return is_lone_clutter(look) && stands(look.reference.velocity) && look.claim.size.height >= kLowestScreenM;
}

}  // namespace

bool is_new_clutter(const Look& look) { return look.before == Before::kUnlisted && is_lone_clutter(look); }

bool ClutterMemory::is_before(const Look& look, Vec2 sensor) const {
  const Vec2 way = look.reference.position - sensor;
  const auto is_in_the_way = [&](const Figure& box) {
    const Vec2 centre = box.position - sensor;
    const float radius_m = norm({box.size.length, box.size.width}) / 2 + kMarginM;
    return dot(centre, way) > 0 && norm_squared(centre) < norm_squared(way) &&
           std::abs(cross(centre, way)) < radius_m * norm(way);
  };
  return std::ranges::any_of(listed_,
                             [&](const auto& boxes) { return std::ranges::any_of(boxes, is_in_the_way); });
}

void ClutterMemory::note(std::span<const Look> looks) {
  std::rotate(listed_.begin(), listed_.begin() + 1, listed_.end());
  listed_.back().clear();
  for (const Look& look : looks) {
    if (is_a_screen(look)) listed_.back().push_back(look.claim);
  }
}

void ClutterMemory::prime(std::span<const Look> looks) {
  if (std::exchange(is_primed_, true)) return;
  for (const Look& look : looks) {
    if (is_a_screen(look) && !is_new_clutter(look)) listed_.back().push_back(look.claim);
  }
}

bool could_have_gone_behind(const Examination& examination, const Look& look,
                            std::span<const Watch> watches) {
  // Where nothing moves, nothing passes out of sight.
  const std::optional<Vec2> velocity = velocity_of(examination);
  if (look.before == Before::kListed && stands(look.reference.velocity) && velocity && stands(*velocity))
    return false;
  // A run that began with no excuse gains none later.
  return !has_missed(look, kPairGateM, watches, [](const Watch& watch) { return watch.began_in_view; });
}

}  // namespace harborline::sight

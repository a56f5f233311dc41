#include "trust/clutter.h"

#include "trust/survey.h"

namespace harborline::trust {
namespace {

constexpr float kLowestScreenM = 1.2F;
constexpr float kMarginM = 0.3F;

bool is_lone_clutter(const Look& look) {
  return look.listing == Listing::kListed && look.others.seen == 0 && look.claim.size.length > 0 &&
         !family_of(look.claim);
}

bool stands(Vec2 velocity) { return norm_squared(velocity) < square(kCreepMps); }

}  // namespace

bool is_new_clutter(const Look& look) { return look.before == Before::kUnlisted && is_lone_clutter(look); }

void LoneClutter::gather(const Examination& examination) {
  boxes_.clear();
  for (const Look& look : examination.looks) {
    if (is_lone_clutter(look) && is_refuted(look.others) && !is_new_clutter(look) &&
        look.claim.size.height >= kLowestScreenM && stands(look.reference.velocity))
      boxes_.push_back(look.claim);
  }
}

bool LoneClutter::hides(const Examination& examination, const Look& look, std::span<const Pair> pairs) const {
  const Vec2 way = look.reference.position - examination.position;
  const auto is_in_the_way = [&](const Figure& box) {
    const Vec2 centre = box.position - examination.position;
    const float radius_m = norm({box.size.length, box.size.width}) / 2 + kMarginM;
    return dot(centre, way) > 0 && norm_squared(centre) < norm_squared(way) &&
           std::abs(cross(centre, way)) < radius_m * norm(way);
  };
  if (std::ranges::none_of(boxes_, is_in_the_way)) return false;
  // Where nothing moves, nothing passes out of sight.
  if (look.before == Before::kListed && stands(look.reference.velocity) &&
      std::abs(examination.report.speed_mps) < kCreepMps)
    return false;
  // A run that began with no excuse gains none later.
  return std::ranges::none_of(pairs, [&](const Pair& pair) {
    return pair.lie == Lie::kHidden && pair.length_s > 0 &&
           norm_squared(pair.position - look.reference.position) < square(kPairGateM);
  });
}

}  // namespace harborline::trust

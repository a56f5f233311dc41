#include "trust/clutter.h"

#include "trust/pose.h"
#include "trust/survey.h"

namespace harborline::trust {
namespace {

constexpr float kLowestScreenM = 1.2F;
constexpr float kMarginM = 0.3F;
// Clutter that has been tracked for this long was not invented for a miss that begins now.
constexpr float kEstablishedS = 1;

bool is_lone_clutter(const Look& look) {
  return look.listing == Listing::kListed && look.others.seen == 0 && look.claim.size.length > 0 &&
         !family_of(look.claim);
}

bool stands(Vec2 velocity) { return norm_squared(velocity) < square(kCreepMps); }

// A box is still there in the few reports in which its sensor misses it, and is not new when it comes back.
bool has_blinked(const Look& look) {
  return look.tracked_s >= kEstablishedS && !look.reported &&
         (look.listing == Listing::kNone ? look.reference.size.length > 0 && !family_of(look.reference)
                                         : is_new_clutter(look));
}

}  // namespace

bool is_new_clutter(const Look& look) { return look.before == Before::kUnlisted && is_lone_clutter(look); }

void LoneClutter::gather(const Examination& examination) {
  boxes_.clear();
  for (const Look& look : examination.looks) {
    if (look.others.seen > 0 || !stands(look.reference.velocity)) continue;
    const bool voted_away = is_lone_clutter(look) && is_refuted(look.others) && !is_new_clutter(look);
    const Figure& box = claims(look) ? look.claim : look.reference;
    if ((voted_away || has_blinked(look)) && box.size.height >= kLowestScreenM) boxes_.push_back(box);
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
  const std::optional<Vec2> velocity = velocity_of(examination);
  if (look.before == Before::kListed && stands(look.reference.velocity) && velocity && stands(*velocity))
    return false;
  // A run that began with no excuse gains none later.
  return std::ranges::none_of(pairs, [&](const Pair& pair) {
    return pair.lie == Lie::kHidden && pair.length_s > 0 &&
           norm_squared(pair.position - look.reference.position) < square(kPairGateM);
  });
}

}  // namespace harborline::trust

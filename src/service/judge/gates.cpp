#include "judge/gates.h"

namespace harborline::judge {
bool Gates::is_of_another(const Pair& pair, Vec2 found) const {
  const Vec2 place = pair.position + pair.velocity * moved_s_;
  const float nearer_m2 = std::min(norm_squared(found - place), square(kCrowdM));
  return std::ranges::any_of(looks_.near(place, kCrowdM), [&](const Look& look) {
    return norm_squared(look.reference.position - place) < nearer_m2 && look.others.seen >= 2;
  });
}

const Look* Gates::nearest_look(const Pair& pair, float ago_s) const {
  const Look* nearest = nullptr;
  float least = 2;
  const bool phantom = pair.lie == Lie::kPhantom;
  const auto consider = [&](const Look& look) {
    // A far sighting of a long vehicle may lie well off its track.
    const bool as_listed = phantom && look.listing == Listing::kListed;
    const float apart = std::min(distance(pair, look.reference.position, moved_s_ - ago_s),
                                 as_listed ? distance(pair, look.claim.position, moved_s_ - ago_s) : 1);
    if (apart >= 1 || (phantom ? look.listing == Listing::kNone : look.others.seen == 0)) return;
    // After an absence, any real object may be where a phantom would have been.
    if (phantom && pair.adrift_m > kPairGateM && look.others.seen > 0) return;
    // After an outage the gate is wide, and a phantom's own sighting comes before all else in it.
    const float rank = apart + (phantom && !is_lone(look) ? 1.0F : 0.0F);
    if (rank < least) std::tie(nearest, least) = std::pair(&look, rank);
  };
  if (phantom) {
    for (const Look& look : looks_) {
      if (look.listing != Listing::kNone) consider(look);
    }
  } else {
    std::ranges::for_each(looks_.reaching(pair.position + pair.velocity * ago_s, gate_m(pair)), consider);
  }
  return nearest;
}

void Gates::keep_to(const Look& look, Pair& pair) const {
  const bool phantom = pair.lie == Lie::kPhantom;
  // A track that only this vehicle lists has coasted since its last report.
  const Figure& figure = is_lone(look) ? look.claim : look.reference;
  if (!phantom) pair.adrift_m = 0;
  pair.came_back_elsewhere |= phantom && distance(pair, figure.position, moved_s_) >= square(kFlashGateShare);
  pair.position = figure.position;
  pair.velocity = figure.has_velocity ? figure.velocity : look.reference.velocity;
}

}  // namespace harborline::judge

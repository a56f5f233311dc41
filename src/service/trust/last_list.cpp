#include "trust/last_list.h"

#include "base/compass.h"
#include "trust/parameters.h"

namespace harborline::trust {
namespace {

constexpr float kStepM = 0.5F;
// An object strays from its course at the first speed, and by the second share of its own. More takes one
// that was never listed for its neighbour, and less overlooks one that was dropped in an outage.
constexpr float kStraysMps = 0.3F;
constexpr float kStraysShare = 0.15F;

char step_of(float metres) { return static_cast<char>(std::lrint(metres / kStepM)); }

float metres_between(char one, char other) { return static_cast<std::int8_t>(one - other) * kStepM; }

}  // namespace

void LastList::note(const Examination& examination) {
  places.clear();
  age_s = 0;
  for (const Look& look : examination.looks) {
    const Vec2 place = look.reference.position;
    if ((lists(look) || look.before == Before::kListed) &&
        norm_squared(place - examination.position) < square(kLookRangeM))
      places += {step_of(place.x), step_of(place.y)};
  }
}

bool LastList::has(const Look& look) const {
  const Figure& object = look.reference;
  const Vec2 then = object.position - object.velocity * age_s;
  const float gate_m = kCrowdM + (kStraysMps + kStraysShare * norm(object.velocity)) * std::abs(age_s);
  for (std::size_t at = 0; at + 1 < places.size(); at += 2) {
    const Vec2 apart{metres_between(places[at], step_of(then.x)),
                     metres_between(places[at + 1], step_of(then.y))};
    if (norm_squared(apart) < square(gate_m)) return true;
  }
  return false;
}

}  // namespace harborline::trust

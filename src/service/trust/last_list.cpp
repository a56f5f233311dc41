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
constexpr std::size_t kMostPlaces = 256;  // To which it may be extended.

bool is_near(const Examination& examination, const Look& look) {
  return norm_squared(look.reference.position - examination.position) < square(kLookRangeM);
}

char step_of(float metres) { return static_cast<char>(std::lrint(metres / kStepM)); }

float metres_between(char one, char other) { return static_cast<std::int8_t>(one - other) * kStepM; }

// Where in the list the object's likeliest place is, if any is within its reach.
std::optional<std::size_t> nearest(const LastList& list, const Look& look, float manoeuvre_mps2) {
  const Figure& object = look.reference;
  const Vec2 then = object.position - object.velocity * list.age_s;
  const float age_s = std::abs(list.age_s);
  float least_m2 = square(
      kCrowdM + (kStraysMps + kStraysShare * norm(object.velocity) + manoeuvre_mps2 * age_s / 2) * age_s);
  std::optional<std::size_t> found;
  for (std::size_t at = 0; at + 1 < list.places.size(); at += 2) {
    const float apart_m2 = norm_squared({metres_between(list.places[at], step_of(then.x)),
                                         metres_between(list.places[at + 1], step_of(then.y))});
    if (apart_m2 < least_m2) std::tie(found, least_m2) = std::pair(at, apart_m2);
  }
  return found;
}

}  // namespace

void LastList::note(const Examination& examination) {
  places.clear();
  age_s = 0;
  for (const Look& look : examination.looks) {
    const Vec2 place = look.reference.position;
    if ((lists(look) || look.before == Before::kListed) && is_near(examination, look))
      places += {step_of(place.x), step_of(place.y)};
  }
}

void LastList::extend(const Examination& examination) {
  for (const Look& look : examination.looks) {
    const Vec2 then = look.reference.position - look.reference.velocity * age_s;
    if (lists(look) && look.others.seen > 0 && is_near(examination, look) &&
        places.size() < 2 * kMostPlaces && !has(look))
      places += {step_of(then.x), step_of(then.y)};
  }
}

bool LastList::has(const Look& look) const { return nearest(*this, look, 0).has_value(); }

bool LastList::is_in_reach_of(const Look& look) const {
  return nearest(*this, look, kManoeuvreMps2).has_value();
}

LastList LastList::without_listed(std::span<const Look> looks) const {
  LastList rest = *this;
  std::vector<const Look*> strays;
  const auto take = [&](const Look& look, float manoeuvre_mps2) {
    const auto at = nearest(rest, look, manoeuvre_mps2);
    if (at) rest.places.erase(*at, 2);
    return at.has_value();
  };
  for (const Look& look : looks) {
    if (lists(look) && !take(look, 0)) strays.push_back(&look);
  }
  for (const Look* look : strays) take(*look, kManoeuvreMps2);
  return rest;
}

}  // namespace harborline::trust

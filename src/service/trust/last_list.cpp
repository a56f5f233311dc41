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
constexpr std::size_t kMostPlaces = 512;  // To which it may be extended.

char step_of(float metres) { return static_cast<char>(std::lrint(metres / kStepM)); }

float metres_between(char one, char other) { return static_cast<std::int8_t>(one - other) * kStepM; }

bool could_have_been_at(const LastList& list, std::size_t place, const Look& look, float manoeuvre_mps2) {
  const Figure& object = look.reference;
  const Vec2 then = object.position - object.velocity * list.age_s;
  const float age_s = std::abs(list.age_s);
  const float strays_mps = kStraysMps + kStraysShare * norm(object.velocity) + manoeuvre_mps2 * age_s / 2;
  const Vec2 apart{metres_between(list.places[2 * place], step_of(then.x)),
                   metres_between(list.places[2 * place + 1], step_of(then.y))};
  return norm_squared(apart) < square(kCrowdM + strays_mps * age_s);
}

}  // namespace

void LastList::note(const Examination& examination) {
  places.clear();
  age_s = 0;
  for (const Look& look : examination.looks) {
    const Vec2 place = look.reference.position;
    if (lists(look) || look.before == Before::kListed) places += {step_of(place.x), step_of(place.y)};
  }
}

void LastList::extend(const Examination& examination) {
  const Reckoning reckoning(*this, examination.looks);
  for (const Look& look : examination.looks) {
    const Vec2 then = look.reference.position - look.reference.velocity * age_s;
    if (lists(look) && look.others.seen > 0 && places.size() < 2 * kMostPlaces && !reckoning.has_seated(look))
      places += {step_of(then.x), step_of(then.y)};
  }
}

bool LastList::has(const Look& look) const {
  for (std::size_t place = 0; place < places.size() / 2; ++place) {
    if (could_have_been_at(*this, place, look, 0)) return true;
  }
  return false;
}

Reckoning::Reckoning(const LastList& list, std::span<const Look> looks)
    : list_(&list), seated_(list.places.size() / 2) {
  for (const Look& look : looks) {
    if (lists(look) || claims(look)) seat(look);
  }
}

bool Reckoning::seat(const Look& look) {
  std::vector<bool> tried(seated_.size());
  return seat(look, tried);
}

// It takes a free place, or one whose object can move to another.
bool Reckoning::seat(const Look& look, std::vector<bool>& tried) {
  for (const bool displacing : {false, true}) {
    for (std::size_t place = 0; place < seated_.size(); ++place) {
      if (tried[place] || (seated_[place] != nullptr) != displacing ||
          !could_have_been_at(*list_, place, look, kManoeuvreMps2))
        continue;
      tried[place] = true;
      if (displacing && !seat(*seated_[place], tried)) continue;
      seated_[place] = &look;
      return true;
    }
  }
  return false;
}

}  // namespace harborline::trust

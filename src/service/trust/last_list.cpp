#include "trust/last_list.h"

#include "base/compass.h"
#include "base/contains.h"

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

bool has(const LastList& list, const Look& look) {
  for (std::size_t place = 0; place < list.places.size() / 2; ++place) {
    if (could_have_been_at(list, place, look, 0)) return true;
  }
  return false;
}

// For each place in a list, the object that came from it, if any.
using Seats = std::vector<const Look*>;

// It takes a free place, or one whose object can move to another.
bool seat(const LastList& list, const Look& look, Seats& seats, std::vector<bool>& tried) {
  for (const bool displacing : {false, true}) {
    for (std::size_t place = 0; place < seats.size(); ++place) {
      if (tried[place] || (seats[place] != nullptr) != displacing ||
          !could_have_been_at(list, place, look, kManoeuvreMps2))
        continue;
      tried[place] = true;
      if (displacing && !seat(list, *seats[place], seats, tried)) continue;
      seats[place] = &look;
      return true;
    }
  }
  return false;
}

bool seat(const LastList& list, const Look& look, Seats& seats) {
  std::vector<bool> tried(seats.size());
  return seat(list, look, seats, tried);
}

// Gives as many as can be of a report's sightings a place each, from which they could have come.
Seats seats_of(const LastList& list, std::span<const Look> looks) {
  Seats seats(list.places.size() / 2);
  for (const Look& look : looks) {
    if (lists(look) || claims(look)) seat(list, look, seats);
  }
  return seats;
}

}  // namespace

void rewrite(LastList& list, std::span<const Look> looks) {
  list.places.clear();
  list.age_s = 0;
  for (const Look& look : looks) {
    const Vec2 place = look.reference.position;
    if (lists(look) || look.before == Before::kListed) list.places += {step_of(place.x), step_of(place.y)};
  }
}

void extend(LastList& list, std::span<const Look> looks) {
  const Seats seats = seats_of(list, looks);
  for (const Look& look : looks) {
    const Vec2 then = look.reference.position - look.reference.velocity * list.age_s;
    if (lists(look) && look.others.seen > 0 && list.places.size() < 2 * kMostPlaces &&
        !contains(seats, &look))
      list.places += {step_of(then.x), step_of(then.y)};
  }
}

// A free place that an object could have reached may be that of anything that has left the view. Only its
// course shows that it was there.
void recall(const LastList& list, std::span<Look> looks, Vec2 sensor) {
  const Seats seats = seats_of(list, looks);
  Seats with_it;
  for (Look& look : looks) {
    if (claims(look)) {
      if (look.others.seen < 2) look.before = has(list, look) ? Before::kListed : Before::kUnlisted;
    } else if (!lists(look) && look.before != Before::kListed &&
               norm(look.reference.position - sensor) <= kJudgedRangeM) {
      with_it = seats;
      if (seat(list, look, with_it)) look.before = has(list, look) ? Before::kListed : Before::kPerhaps;
    }
  }
}

}  // namespace harborline::trust

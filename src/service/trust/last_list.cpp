#include "trust/last_list.h"

#include "base/compass.h"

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

// Where an object may have been when the list was made.
class Origin {
 public:
  Origin(const LastList& list, const Look& look, float manoeuvre_mps2) : look_(&look) {
    const Figure& object = look.reference;
    const Vec2 then = object.position - object.velocity * list.age_s;
    const float age_s = std::abs(list.age_s);
    const float strays_mps = kStraysMps + kStraysShare * norm(object.velocity) + manoeuvre_mps2 * age_s / 2;
    centre_ = {step_of(then.x), step_of(then.y)};
    within_m2_ = square(kCrowdM + strays_mps * age_s);
  }

  const Look* look() const { return look_; }
  bool may_be(const LastList& list, std::size_t place) const {
    return norm_squared(Vec2{metres_between(list.places[2 * place], centre_[0]),
                             metres_between(list.places[2 * place + 1], centre_[1])}) < within_m2_;
  }

 private:
  const Look* look_;
  std::array<char, 2> centre_{};
  float within_m2_ = 0;
};

bool has(const LastList& list, const Look& look) {
  const Origin origin(list, look, 0);
  for (std::size_t place = 0; place < list.places.size() / 2; ++place) {
    if (origin.may_be(list, place)) return true;
  }
  return false;
}

// A vehicle answers for the latest sighting of what it has dropped and no witness sees. One that is newer
// than the list is another vehicle's.
bool is_anothers_claim(const LastList& list, const Look& look) {
  return look.others.seen == 0 && look.unheard_seen < 2 && look.age_s + kReportS < list.age_s;
}

// For each place in a list, the object that came from it, if any.
using Seats = std::vector<std::optional<Origin>>;

// It takes a free place, or one whose object can move to another.
bool seat(const LastList& list, const Origin& origin, Seats& seats, std::vector<std::uint8_t>& tried) {
  for (const bool displacing : {false, true}) {
    for (std::size_t place = 0; place < seats.size(); ++place) {
      std::optional<Origin>& seated = seats[place];
      if (!origin.may_be(list, place) || tried[place] != 0 || seated.has_value() != displacing) continue;
      tried[place] = 1;
      if (seated && !seat(list, *seated, seats, tried)) continue;
      seated = origin;
      return true;
    }
  }
  return false;
}

// Gives as many as can be of a report's sightings a place each, from which they could have come.
Seats seats_of(const LastList& list, std::span<const Look> looks) {
  Seats seats(list.places.size() / 2);
  std::vector<std::uint8_t> tried(seats.size());
  for (const Look& look : looks) {
    // A place that could not be freed stays so until somebody moves.
    if ((lists(look) || claims(look)) && seat(list, {list, look, kManoeuvreMps2}, seats, tried))
      std::ranges::fill(tried, 0);
  }
  return seats;
}

// The places that one more object could take: the free ones, and those whose objects can move to one of
// these.
std::vector<std::size_t> places_to_be_had(const LastList& list, Seats seats) {
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < seats.size(); ++place) {
    if (!seats[place]) places.push_back(place);
  }
  for (std::size_t next = 0; next < places.size(); ++next) {
    for (std::size_t place = 0; place < seats.size(); ++place) {
      std::optional<Origin>& seated = seats[place];
      if (!seated || !seated->may_be(list, places[next])) continue;
      seated.reset();
      places.push_back(place);
    }
  }
  return places;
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
    const auto is_its_own = [&](const auto& seated) { return seated && seated->look() == &look; };
    if (lists(look) && look.others.seen > 0 && list.places.size() < 2 * kMostPlaces &&
        std::ranges::none_of(seats, is_its_own))
      list.places += {step_of(then.x), step_of(then.y)};
  }
}

// A free place that an object could have reached may be that of anything that has left the view. Only its
// course shows that it was there.
void recall(const LastList& list, std::span<Look> looks, Vec2 sensor) {
  const std::vector<std::size_t> to_be_had = places_to_be_had(list, seats_of(list, looks));
  for (Look& look : looks) {
    if (claims(look)) {
      if (look.others.seen < 2) look.before = has(list, look) ? Before::kListed : Before::kUnlisted;
    } else if (!lists(look) && look.before != Before::kListed &&
               norm(look.reference.position - sensor) <= kJudgedRangeM) {
      const Origin origin(list, look, kManoeuvreMps2);
      if (std::ranges::any_of(to_be_had, [&](std::size_t place) { return origin.may_be(list, place); }))
        look.before = has(list, look) && !is_anothers_claim(list, look) ? Before::kListed : Before::kPerhaps;
    }
  }
}

}  // namespace harborline::trust

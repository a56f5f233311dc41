#include "intake/last_list.h"

#include "base/compass.h"
#include "base/contains.h"
#include "base/vectorised.h"
#include "sight/parameters.h"

namespace harborline::intake {
namespace {

using sight::Before;
using sight::Figure;
using sight::Look;

constexpr float kStepM = 0.5F;
// An object strays from its course at the first speed, and by the second share of its own. More takes one
// that was never listed for its neighbour, and less overlooks one that was dropped in an outage.
constexpr float kStraysMps = 0.3F;
constexpr float kStraysShare = 0.15F;
constexpr std::size_t kMostPlaces = 512;  // To which it may be extended.

char step_of(float metres) { return static_cast<char>(std::lrint(metres / kStepM)); }

// After a break every look is set against the whole list, and in overload that may be most reports.
HARBORLINE_VECTORISED void find_near(std::string_view steps, Vec2 centre, float radius_m, Places& out) {
  const std::array from{step_of(centre.x), step_of(centre.y)};
  const float within = square(radius_m) / square(kStepM);
  for (std::size_t first = 0; first < steps.size() / 2; first += 32) {
    std::array<char, 64> some{};
    const auto count = static_cast<std::uint32_t>(steps.copy(some.data(), some.size(), 2 * first) / 2);
    std::uint32_t near = 0;
    for (std::uint32_t place = 0; place < 32; ++place) {
      const auto east = static_cast<std::int8_t>(some[std::size_t{2} * place] - from[0]);
      const auto north = static_cast<std::int8_t>(some[std::size_t{2} * place + 1] - from[1]);
      near |= static_cast<std::uint32_t>(static_cast<float>(east * east + north * north) < within) << place;
    }
    for (near &= UINT32_MAX >> (32 - count); near != 0; near &= near - 1)
      out.push_back(first + std::countr_zero(near));
  }
}

// The places in a list at which an object may have been when that was made.
struct Origin {
  const Look* look;
  Places places;

  Origin(const LastList& list, const Look& of, float manoeuvre_mps2) : look(&of) {
    const Figure& object = of.reference;
    const Vec2 then = object.position - object.velocity * list.age_s;
    const float age_s = std::abs(list.age_s);
    const float strays_mps = kStraysMps + kStraysShare * norm(object.velocity) + manoeuvre_mps2 * age_s / 2;
    find_near(list.places, then, sight::kCrowdM + strays_mps * age_s, places);
  }
};

bool has(const LastList& list, const Look& look) { return !Origin(list, look, 0).places.empty(); }

// A vehicle answers for the latest sighting of what it has dropped and no witness sees. One that is newer
// than the list is another vehicle's.
bool is_anothers_claim(const LastList& list, const Look& look) {
  return look.others.seen == 0 && look.unheard_seen < 2 && look.age_s + kReportS < list.age_s;
}

// For each place in a list, the object that came from it, if any.
using Seats = std::vector<std::optional<Origin>>;

// It takes a free place, or one whose object can move to another.
bool seat(const Origin& origin, Seats& seats, std::vector<std::uint8_t>& tried) {
  for (const bool displacing : {false, true}) {
    for (const std::size_t place : origin.places) {
      std::optional<Origin>& seated = seats[place];
      if (tried[place] != 0 || seated.has_value() != displacing) continue;
      tried[place] = 1;
      if (seated && !seat(*seated, seats, tried)) continue;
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
    // What most witnesses deny has swerved from nowhere, or a moved car would take the place of the real one.
    const float manoeuvre_mps2 = look.others.deniers() > look.others.seen + 1 ? 0 : sight::kManoeuvreMps2;
    // A place that could not be freed stays so until somebody moves.
    if ((lists(look) || claims(look)) && seat({list, look, manoeuvre_mps2}, seats, tried))
      std::ranges::fill(tried, 0);
  }
  return seats;
}

// The places that one more object could take: the free ones, and those whose objects can move to one of
// these.
std::vector<std::size_t> places_to_be_had(Seats seats) {
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < seats.size(); ++place) {
    if (!seats[place]) places.push_back(place);
  }
  for (std::size_t next = 0; next < places.size(); ++next) {
    for (std::size_t place = 0; place < seats.size(); ++place) {
      std::optional<Origin>& seated = seats[place];
      if (!seated || !contains(seated->places, places[next])) continue;
      seated.reset();
      places.push_back(place);
    }
  }
  return places;
}

}  // namespace

void add_place(Vec2 place, std::string& places) { places += {step_of(place.x), step_of(place.y)}; }

Places places_near(std::string_view places, Vec2 centre, float radius_m) {
  Places near;
  find_near(places, centre, radius_m, near);
  return near;
}

void rewrite(LastList& list, std::span<const Look> looks) {
  list.places.resize(2 * looks.size());
  list.age_s = 0;
  char* end = list.places.data();
  for (const Look& look : looks) {
    if (!lists(look) && look.before != Before::kListed) continue;
    *end++ = step_of(look.reference.position.x);
    *end++ = step_of(look.reference.position.y);
  }
  list.places.resize(end - list.places.data());
}

void extend(LastList& list, std::span<const Look> looks) {
  const Seats seats = seats_of(list, looks);
  for (const Look& look : looks) {
    const Vec2 then = look.reference.position - look.reference.velocity * list.age_s;
    const auto is_its_own = [&](const auto& seated) { return seated && seated->look == &look; };
    if (lists(look) && look.others.seen > 0 && list.places.size() < 2 * kMostPlaces &&
        std::ranges::none_of(seats, is_its_own))
      add_place(then, list.places);
  }
}

// A free place that an object could have reached may be that of anything that has left the view. Only its
// course shows that it was there.
void recall(const LastList& list, std::span<Look> looks, Vec2 sensor) {
  const std::vector<std::size_t> to_be_had = places_to_be_had(seats_of(list, looks));
  for (Look& look : looks) {
    if (claims(look)) {
      if (look.others.seen < 2) look.before = has(list, look) ? Before::kListed : Before::kUnlisted;
    } else if (!lists(look) && look.before != Before::kListed &&
               norm(look.reference.position - sensor) <= sight::kJudgedRangeM) {
      const Origin origin(list, look, sight::kManoeuvreMps2);
      if (std::ranges::any_of(origin.places, [&](std::size_t place) { return contains(to_be_had, place); }))
        look.before = has(list, look) && !is_anothers_claim(list, look) ? Before::kListed : Before::kPerhaps;
    }
  }
}

}  // namespace harborline::intake

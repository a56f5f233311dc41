#include "fusion/rumours.h"

#include "base/contains.h"
#include "tracker/scene.h"

namespace harborline::fusion {
namespace {

using tracker::in_seconds;

// Nobody aligns an unbound sender, so two sightings this near are of one object. More hides a rumour behind a
// neighbour of its kind, and less shows more objects twice.
constexpr float kSameWithinM = 2.5F;
// How fast an object may stray from its course, and change its velocity. More lets a liar take another's
// object further, and less leaves more copies behind one that turns.
constexpr float kStrayMps = 1;
constexpr float kStrayMps2 = 2;
constexpr float kTrafficMps = 30;
// Two senders whose velocities differ by more don't mean one object.
constexpr float kSameWithinMps = 5;
// Any sender may be thinned, and then lists an object again after so long or so far.
constexpr float kRelistedAfterS = 1;
constexpr float kRelistedAfterM = 4;
constexpr float kGraceS = std::chrono::duration<float>(Rumours::kLongestLife).count() - kRelistedAfterS;

bool is_in(const Area& area, tracker::Claim claim, Vec2 place) {
  claim.position = place;
  return area.contains(place) || (claim.extent_m() > 0 && area.meets(claim.ground()));
}

}  // namespace

Vec2 Rumours::Rumour::place_at(Instant time) const {
  return claim.position + claim.velocity * in_seconds(time - seen);
}

bool Rumours::Rumour::has_lapsed(Instant now) const {
  const float silent_s = in_seconds(now - seen) - kGraceS;
  return silent_s > kRelistedAfterS || silent_s * norm(claim.velocity) > kRelistedAfterM;
}

bool Rumours::Rumour::is_shared(const tracker::View& view) const {
  return view.sender.vehicle != sender || view.measured < shared_until;
}

// Either of two senders may be lying, so neither moves it further than such an object could have strayed.
void Rumours::Rumour::follow(const tracker::Claim& next, const tracker::View& view) {
  if (is_shared(view)) {
    const float step_s = std::max(in_seconds(view.measured - seen), 0.0F);
    const auto towards = [=](Vec2 from, Vec2 to, float rate) {
      return from + (to - from) * std::min(1.0F, rate * step_s / std::max(norm(to - from), 1e-3F));
    };
    const bool may_be_fast = !claim.has_velocity && claim.kind != ObjectClass::kPedestrian;
    claim.position = towards(claim.position + claim.velocity * step_s, next.position,
                             may_be_fast ? kTrafficMps : kStrayMps);
    claim.velocity = towards(claim.velocity, next.velocity, kStrayMps2);
    seen = std::max(seen, view.measured);
  } else {
    claim = next;
    seen = view.measured;
  }
  if (std::exchange(sender, view.sender.vehicle) != view.sender.vehicle) shared_until = seen + kLongestLife;
}

void Rumours::find_tracks(ObjectClass kind, Vec2 place, Instant time, tracker::Tracks& tracks, Instant now) {
  tracks.near(Bounds::around(place, kSameWithinM), time, near_);
  std::erase_if(near_, [&](tracker::Slot slot) {
    return !confusable(kind, tracks[slot].kind) ||
           norm_squared(tracks.position(slot, time) - place) >= square(kSameWithinM) ||
           !tracker::shows(tracks[slot], now);
  });
}

// A track stands for one claim of a list, the nearest first.
std::vector<std::optional<std::size_t>> Rumours::neighbours_of(const tracker::View& view,
                                                               tracker::Tracks& tracks, Instant now) {
  std::vector<std::optional<std::size_t>> neighbours;
  std::vector<std::tuple<float, std::size_t, tracker::Slot>> pairs;
  for (const tracker::Claim& claim : view.claims) {
    find_tracks(claim.kind, claim.position, view.measured, tracks, now);
    for (const tracker::Slot slot : near_)
      pairs.emplace_back(norm_squared(tracks.position(slot, view.measured) - claim.position),
                         neighbours.size(), slot);
    neighbours.emplace_back(near_.size());
  }
  std::ranges::sort(pairs);
  std::vector<tracker::Slot> taken;
  for (const auto& [apart_m2, index, slot] : pairs) {
    if (!neighbours[index] || contains(taken, slot)) continue;
    neighbours[index].reset();
    taken.push_back(slot);
  }
  return neighbours;
}

// Two claims of one list are two objects.
Rumours::Rumour* Rumours::match(const tracker::Claim& claim, const tracker::View& view) {
  Rumour* nearest = nullptr;
  float least_m2 = square(kSameWithinM);
  for (Rumour& rumour : rumours_) {
    const float apart_m2 = norm_squared(rumour.place_at(view.measured) - claim.position);
    if (apart_m2 >= least_m2 || !confusable(claim.kind, rumour.claim.kind) || rumour.list == lists_) continue;
    if (rumour.is_shared(view) &&
        norm_squared(claim.velocity - rumour.claim.velocity) > square(kSameWithinMps))
      continue;
    least_m2 = apart_m2;
    nearest = &rumour;
  }
  return nearest;
}

bool Rumours::hear(tracker::View& view, const Area& area, tracker::Tracks& tracks, Instant now) {
  std::erase_if(rumours_, [now](const Rumour& rumour) { return rumour.has_lapsed(now); });
  bool whole = 0 == std::erase_if(view.claims, [&](const tracker::Claim& claim) {
                 return norm_squared(claim.position - view.standpoint) > square(kFarthestM);
               });
  const VehicleId sender = view.sender.vehicle;
  auto begun = std::ranges::count(rumours_, sender, &Rumour::begun_by);
  ++lists_;
  const auto all_neighbours = neighbours_of(view, tracks, now);
  for (std::size_t index = 0; tracker::Claim claim : view.claims) {
    const std::optional<std::size_t> neighbours = all_neighbours[index++];
    if (!is_in(area, claim, claim.position) || !neighbours) continue;
    if (!claim.has_heading) {
      claim.heading =
          norm_squared(claim.velocity) > 1 ? heading_from_degrees(heading_of(claim.velocity)) : view.ahead;
    }
    Rumour* rumour = match(claim, view);
    if (rumour != nullptr) {
      rumour->follow(claim, view);
    } else if (rumours_.size() < kMost && begun++ < kMostOfOneSender) {
      rumour = &rumours_.emplace_back(Rumour{claim, view.measured, sender, sender});
    } else {
      whole = false;
      lacks_until_ = now + kLongestLife;
      continue;
    }
    rumour->neighbours = *neighbours;
    rumour->list = lists_;
  }
  return whole;
}

bool Rumours::add_to(std::vector<SceneObject>& objects, const Area& area, tracker::Tracks& tracks,
                     Instant now) {
  const auto tracked = std::ssize(objects);
  for (Rumour& rumour : rumours_) {
    const tracker::Claim& claim = rumour.claim;
    const Vec2 place = rumour.place_at(now);
    if (objects.size() == kMaxSceneObjects || rumour.has_lapsed(now) || !is_in(area, claim, place)) continue;
    find_tracks(claim.kind, place, now, tracks, now);
    if (near_.size() > rumour.neighbours) continue;
    if (!rumour.id) rumour.id = tracks.ids().next();
    objects.push_back({.id = *rumour.id,
                       .kind = claim.kind,
                       .position = place,
                       .velocity = claim.velocity,
                       .heading_deg = degrees_of(claim.heading),
                       .size = size_or_typical(claim.size, claim.kind),
                       .age_s = std::max(in_seconds(now - rumour.seen), 0.0F),
                       .sigma_m = kSameWithinM});
  }
  const auto first = objects.begin() + tracked;
  std::ranges::sort(first, objects.end(), {}, &SceneObject::id);
  std::ranges::inplace_merge(objects, first, {}, &SceneObject::id);
  return now >= lacks_until_;
}

}  // namespace harborline::fusion

#include "fusion/rumours.h"

#include "tracker/scene.h"

namespace harborline::fusion {
namespace {

using tracker::in_seconds;

// Nobody aligns an unbound sender, so two sightings this near are of one object. More hides a rumour behind a
// neighbour of its kind, and less shows more objects twice.
constexpr float kSameWithinM = 2.5F;
// Any sender may be thinned, and then lists an object again after so long or so far.
constexpr float kRelistedAfterS = 1;
constexpr float kRelistedAfterM = 4;
constexpr float kGraceS = std::chrono::duration<float>(Rumours::kLongestLife).count() - kRelistedAfterS;

}  // namespace

Vec2 Rumours::Rumour::place_at(Instant time) const {
  return claim.position + claim.velocity * in_seconds(time - seen);
}

bool Rumours::Rumour::has_lapsed(Instant now) const {
  const float silent_s = in_seconds(now - seen) - kGraceS;
  return silent_s > kRelistedAfterS || silent_s * norm(claim.velocity) > kRelistedAfterM;
}

bool Rumours::is_tracked(ObjectClass kind, Vec2 place, Instant time, tracker::Tracks& tracks, Instant now) {
  tracks.near(Bounds::around(place, kSameWithinM), time, near_);
  return std::ranges::any_of(near_, [&](tracker::Slot slot) {
    return confusable(kind, tracks[slot].kind) &&
           norm_squared(tracks.position(slot, time) - place) < square(kSameWithinM) &&
           tracker::shows(tracks[slot], now);
  });
}

// Two claims of one list are two objects.
Rumours::Rumour* Rumours::match(const tracker::Claim& claim, const tracker::View& view) {
  Rumour* nearest = nullptr;
  float least_m2 = square(kSameWithinM);
  for (Rumour& rumour : rumours_) {
    const float apart_m2 = norm_squared(rumour.place_at(view.measured) - claim.position);
    if (apart_m2 >= least_m2 || !confusable(claim.kind, rumour.claim.kind) ||
        (rumour.sender == view.sender.vehicle && rumour.seen == view.measured))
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
  for (tracker::Claim claim : view.claims) {
    if (!area.contains(claim.position) || is_tracked(claim.kind, claim.position, view.measured, tracks, now))
      continue;
    if (!claim.has_heading) {
      claim.heading =
          norm_squared(claim.velocity) > 1 ? heading_from_degrees(heading_of(claim.velocity)) : view.ahead;
    }
    if (Rumour* known = match(claim, view)) {
      *known = {claim, view.measured, sender, known->begun_by, known->id};
    } else if (rumours_.size() < kMost && begun++ < kMostOfOneSender) {
      rumours_.push_back({claim, view.measured, sender, sender});
    } else {
      whole = false;
    }
  }
  return whole;
}

void Rumours::add_to(std::vector<SceneObject>& objects, const Area& area, tracker::Tracks& tracks,
                     Instant now) {
  const auto tracked = std::ssize(objects);
  for (Rumour& rumour : rumours_) {
    const tracker::Claim& claim = rumour.claim;
    const Vec2 place = rumour.place_at(now);
    if (objects.size() == kMaxSceneObjects || rumour.has_lapsed(now) || !area.contains(place) ||
        is_tracked(claim.kind, place, now, tracks, now))
      continue;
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
}

}  // namespace harborline::fusion

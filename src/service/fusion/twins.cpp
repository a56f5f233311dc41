#include "fusion/twins.h"

#include <tuple>

namespace harborline::fusion {
namespace {

// Of the shorter length and the narrower width, by which twins' centres may be apart. More doubts real
// neighbours.
constexpr float kApartShare = 0.75F;

bool share_ground(const SceneObject& one, const SceneObject& other) {
  const auto [shorter_m, longer_m] = std::minmax(one.size.length, other.size.length);
  if (longer_m > tracker::kOtherObjectLengths * shorter_m) return false;
  // What a vehicle carries lies across it.
  if (one.borne_out.heading && other.borne_out.heading &&
      std::abs(direction_of(one.heading_deg - other.heading_deg).x) > tracker::kCrossingSine)
    return false;
  const Vec2 offset = other.position - one.position;
  const float width_m = std::min(one.size.width, other.size.width);
  const auto holds_the_other = [&, length_m = shorter_m](const SceneObject& box) {
    const Vec2 axis = direction_of(box.heading_deg);
    return box.borne_out.heading && std::abs(dot(offset, axis)) < kApartShare * length_m &&
           std::abs(cross(offset, axis)) < kApartShare * width_m;
  };
  return norm(offset) < kApartShare * width_m || holds_the_other(one) || holds_the_other(other);
}

}  // namespace

void doubt_twins(std::span<SceneObject> objects, const LevelIndex& levels, tracker::Tracker& tracker) {
  thread_local std::vector<SceneObject*> vehicles;
  vehicles.clear();
  for (SceneObject& object : objects) {
    if (object.witnesses >= 2 && object.existence > tracker::kVerifiedAbove &&
        !is_small(family_of(apparent_class(object.kind, object.size.length))))
      vehicles.push_back(&object);
  }
  std::ranges::sort(vehicles, {},
                    [](const SceneObject* object) { return std::pair(object->position.x, object->id); });
  for (auto one = vehicles.begin(); one != vehicles.end(); ++one) {
    const Vec2 place = (*one)->position;
    const float reach_m = (*one)->size.length;
    for (auto other = one + 1; other != vehicles.end() && (*other)->position.x < place.x + reach_m; ++other) {
      if (std::abs((*other)->position.y - place.y) > reach_m || !share_ground(**one, **other) ||
          !levels.at(place).is_one())
        continue;
      if (norm((*other)->position - place) < tracker::kSameSpotM)
        tracker.note_twins({(*one)->id, (*other)->id});
      SceneObject& weaker = *std::ranges::max(*one, *other, {}, [](const SceneObject* object) {
        return std::tuple(object->status != Status::kVerified, -object->witnesses, object->id);
      });
      std::tie(weaker.status, weaker.borne_out) = std::pair(Status::kUnverified, BorneOut{});
    }
  }
}

}  // namespace harborline::fusion

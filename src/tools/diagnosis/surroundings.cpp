#include "diagnosis/surroundings.h"

#include <algorithm>

#include "city/plane.h"

namespace harborline::diagnosis {
namespace {

// A drift is too noisy to move an object for longer than this.
constexpr float kFreshS = 0.11F;
// An object whose motion is unknown is used only this near its own time.
constexpr float kAtOnceS = 0.025F;
// Farther objects are too seldom seen by both to be worth matching.
constexpr float kFarthestM = 75;

float seconds_between(const Fix& then, const Fix& now) {
  return static_cast<float>(seconds(now.report.measured - then.report.measured));
}

Vec2 offset_of(const Fix& other, const Fix& from) {
  return turned_clockwise(other.position - from.position, -from.north_deg);
}

void merge(const Reference& next, std::vector<Reference>& references) {
  const auto same = std::ranges::find_if(references, [&](const Reference& other) {
    return is_within(kSamePlaceM, other.object.offset, next.object.offset);
  });
  if (same == references.end()) return references.push_back(next);
  const Vec2 mean = same->object.offset + (next.object.offset - same->object.offset) *
                                              (1 / static_cast<float>(same->support() + 1));
  if (same->listed_by == 0) same->object = next.object;
  same->object.offset = mean;
  if ((next.listed_by & ~same->listed_by) != 0 && same->sizes.size() < kSizesKept)
    same->sizes.push_back(next.object.size);
  same->listed_by |= next.listed_by;
  same->body_of |= next.body_of;
}

}  // namespace

Vec2 place_of(const Sender& neighbour, const Fix& now) {
  return offset_of(neighbour.latest(), now) + neighbour.velocity * seconds_between(neighbour.latest(), now);
}

void append_as_seen_from(const Fix& now, const Fix& then, std::vector<Detection>& out) {
  const float age_s = seconds_between(then, now);
  const Vec2 origin = offset_of(then, now);
  for (std::size_t index = 0; index < then.report.objects.size(); ++index) {
    Detection object = then.report.objects[index];
    const std::optional<Vec2>& drift = then.drifts[index];
    object.offset += origin + object.velocity.value_or(drift.value_or(Vec2{})) * age_s;
    if ((object.velocity || std::abs(age_s) <= (drift ? kFreshS : kAtOnceS)) &&
        is_within(kFarthestM, object.offset, {}))
      out.push_back(object);
  }
}

std::vector<Reference> surroundings_of(const Sender& sender, std::span<const Sender* const> neighbours) {
  const Fix& now = sender.latest();
  std::vector<Reference> references;
  std::vector<Detection> listed;
  for (std::size_t index = 0; index < neighbours.size(); ++index) {
    const Sender& neighbour = *neighbours[index];
    const Fix& fix = neighbour.latest();
    if (neighbour.station == Station::kVehicle) {
      merge({{.offset = place_of(neighbour, now),
              .velocity = neighbour.velocity,
              .heading_deg = neighbour.course_deg,
              .size = size_or_typical(fix.report.size, ObjectClass::kCar)},
             0,
             1U << index},
            references);
    }
    listed.clear();
    for (const Fix& earlier :
         std::span(neighbour.recent).last(neighbour.thinned ? neighbour.recent.size() : 1))
      append_as_seen_from(now, earlier, listed);
    for (const Detection& object : listed) merge({object, 1U << index, 0, {object.size}}, references);
  }
  return references;
}

}  // namespace harborline::diagnosis

#include "incidents/snapshot.h"

#include <algorithm>
#include <set>

namespace harborline::incidents {
namespace {

// Copies of one object are this near each other. Farther apart, two objects have drawn the same id.
constexpr float kSameObjectM = 30;

struct Copy {
  PlacedObject placed;
  RegionId region{};  // Whose scene it is in.
  bool is_at_home = false;
  bool is_agreed = false;  // The region that it is in has the same id, and puts it elsewhere.
};

}  // namespace

// Neighbouring regions may give one object two ids, so the region that it is in has the word on it. Their
// scenes are some milliseconds apart, so each may put one that is crossing on the other's side.
std::vector<PlacedObject> snapshot_of(std::span<const SceneRecord> scenes, const City& city) {
  std::set<SegmentId> taken;
  std::vector<Copy> copies;
  for (const SceneRecord& record : scenes) {
    const SegmentId shown_for = record.scene.segment;
    if (raw(shown_for) >= city.segments().size() || !taken.insert(shown_for).second) continue;
    const RegionId region = city.segment(shown_for).region;
    for (const SceneObject& object : record.scene.objects) {
      const auto segment = city.segment_at(object.position);
      copies.push_back(
          {{&object, &record, segment}, region, !segment || city.segment(*segment).region == region});
    }
  }
  std::ranges::stable_sort(copies, {}, [](const Copy& copy) {
    return std::tuple(copy.placed.object->id, !copy.is_at_home,
                      copy.placed.segment != copy.placed.record->scene.segment);
  });
  std::vector<Copy> best;
  for (const Copy& copy : copies) {
    const SceneObject& object = *copy.placed.object;
    const auto same = std::find_if(best.rbegin(), best.rend(), [&](const Copy& kept) {
      return kept.placed.object->id != object.id ||
             norm(kept.placed.object->position - object.position) < kSameObjectM;
    });
    if (same == best.rend() || same->placed.object->id != object.id) {
      best.push_back(copy);
    } else {
      same->is_agreed |= same->region != copy.region && !same->is_at_home &&
                         city.segment(*same->placed.segment).region == copy.region;
    }
  }
  std::vector<PlacedObject> objects;
  for (const Copy& copy : best) {
    if (copy.is_at_home || copy.is_agreed) objects.push_back(copy.placed);
  }
  return objects;
}

}  // namespace harborline::incidents

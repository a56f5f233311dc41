#include "check/ground_check.h"

#include <fmt/format.h>

namespace harborline::check {

std::optional<std::string> fault_in_ground(const SceneRecord& record) {
  const Scene& scene = record.scene;
  if (!scene.ground) return std::nullopt;
  int most = 0;
  for (const SceneGround::Tile& tile : scene.ground->tiles) {
    for (int row = 0; row < SceneGround::kTileCells; ++row) {
      const unsigned clear = tile.clear[row];
      most = std::max(most, clear != 0 ? 2 + ((clear & tile.odd[row]) != 0) : tile.odd[row] != 0);
    }
  }
  if (most >= SceneGround::kClearFrom && (record.stale || scene.degraded || scene.truncated))
    return "a marked scene has clear ground";
  const auto weighed =
      std::ranges::count_if(record.vehicles, [](const Contributor& one) { return !one.cause(); });
  if (most > weighed)
    return fmt::format("a cell has {} witnesses, and {} vehicles have weight", most, weighed);
  for (const SceneObject& object : scene.objects) {
    if (object.status != Status::kRefuted && scene.ground->witnesses_at(object.position) > 0)
      return fmt::format("the cell of object {:x} is not zero", raw(object.id));
  }
  return std::nullopt;
}

void score_ground(const Scene& scene, std::span<const TrueObject> objects, WallTime time,
                  SegmentMap& segments, Accuracy& accuracy) {
  const auto later_s = static_cast<float>(seconds(scene.time - time));
  for (const TrueObject& object : objects) {
    const Vec2 place = object.position + object.velocity * later_s;
    if (segments.at(place) != scene.segment) continue;
    const bool is_on_clear = scene.ground && scene.ground->witnesses_at(place) >= SceneGround::kClearFrom;
    accuracy.on_clear_ground.add(is_on_clear);
    if (object.kind == ObjectClass::kPedestrian) accuracy.people_on_clear_ground.add(is_on_clear);
  }
}

}  // namespace harborline::check

#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace harborline::check {

// Objects at one instant, which can be searched at another close to it. They are sorted into a grid whose
// rows wrap round one short table, so a row's cells are one run of it, and a city needs no more than a
// street.
template <class Object>
class Snapshot {
 public:
  Snapshot() : Snapshot({}, {}) {}
  Snapshot(std::vector<Object> objects, WallTime time)
      : objects_(std::move(objects)),
        time_(time),
        mask_(std::bit_ceil(kSlotsPerObject * objects_.size() + kRowStride) - 1),
        starts_(mask_ + 2),
        points_(objects_.size()) {
    const auto slot = [&](Vec2 place) {
      return slot_of(cell_of(place.y, kRowM), cell_of(place.x, kColumnM));
    };
    for (const Object& object : objects_) {
      ++starts_[slot(object.position)];
      fastest_mps_ = std::max({fastest_mps_, std::abs(object.velocity.x), std::abs(object.velocity.y)});
    }
    fastest_mps_ = std::min(fastest_mps_, kFastestMps);
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (std::uint32_t index = objects_.size(); index-- > 0;) {
      const Object& object = objects_[index];
      points_[--starts_[slot(object.position)]] = {object.position, object.velocity, index};
    }
  }

  const std::vector<Object>& objects() const { return objects_; }
  WallTime time() const { return time_; }

  Vec2 position_of(const Object& object, WallTime time) const {
    return object.position + object.velocity * static_cast<float>(seconds(time - time_));
  }

  const Object* nearest(Vec2 place, WallTime time, float gate_m, auto eligible) const {
    const auto elapsed_s = static_cast<float>(seconds(time - time_));
    const float reach_m = gate_m + fastest_mps_ * std::min(1.0F, std::abs(elapsed_s));
    const Object* found = nullptr;
    float least = gate_m * gate_m;
    const auto search = [&](std::size_t first_slot, std::size_t end_slot) {
      for (std::uint32_t index = starts_[first_slot]; index < starts_[end_slot]; ++index) {
        const Point& point = points_[index];
        const float squared = norm_squared(point.position + point.velocity * elapsed_s - place);
        const bool better = squared <= least && eligible(objects_[point.object]);
        found = better ? &objects_[point.object] : found;
        least = better ? squared : least;
      }
    };
    const int first_column = cell_of(place.x - reach_m, kColumnM);
    const std::size_t columns =
        std::min<std::size_t>(cell_of(place.x + reach_m, kColumnM) - first_column, mask_) + 1;
    for (int row = cell_of(place.y - reach_m, kRowM); row <= cell_of(place.y + reach_m, kRowM); ++row) {
      const std::size_t first = slot_of(row, first_column);
      search(first, std::min(first + columns, mask_ + 1));
      if (first + columns > mask_ + 1) search(0, first + columns - mask_ - 1);
    }
    return found;
  }
  const Object* nearest(Vec2 place, WallTime time, float gate_m) const {
    return nearest(place, time, gate_m, [](const Object& /*object*/) { return true; });
  }

 private:
  static constexpr float kFastestMps = 45;
  static constexpr float kRowM = 8;
  static constexpr float kColumnM = 4;
  static constexpr std::size_t kRowStride = 157;
  static constexpr std::size_t kSlotsPerObject = 4;
  static constexpr float kFarthestCell = 1e6F;

  struct Point {
    Vec2 position;
    Vec2 velocity;
    std::uint32_t object = 0;
  };

  static int cell_of(float metres, float cell_m) {
    return static_cast<int>(std::clamp<double>(metres / cell_m, -kFarthestCell, kFarthestCell) +
                            kFarthestCell);
  }
  std::size_t slot_of(int row, int column) const { return (row * kRowStride + column) & mask_; }

  std::vector<Object> objects_;
  WallTime time_;
  std::size_t mask_;
  std::vector<std::uint32_t> starts_;  // Each slot's first point, and then the count.
  std::vector<Point> points_;
  float fastest_mps_ = 0;  // Along either axis.
};

}  // namespace harborline::check

#pragma once

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace harborline::check {

// Finds the objects near a place. It sorts them into rows, and each row from west to east.
class PointIndex {
 public:
  PointIndex() = default;
  explicit PointIndex(const auto& objects) {
    points_.reserve(objects.size());
    for (const auto& object : objects)
      points_.push_back({row_of(object.position.y), object.position.x, object.position.y, points_.size()});
    std::ranges::sort(points_, before);
  }

  // The object within `radius_m` with the least `cost`, which may decline one by returning nothing.
  std::optional<std::size_t> best(Vec2 place, float radius_m, auto cost) const {
    std::optional<std::size_t> found;
    float least = 0;
    auto point = points_.begin();
    for (int row = row_of(place.y - radius_m); row <= row_of(place.y + radius_m); ++row) {
      point = std::lower_bound(point, points_.end(), Point{row, place.x - radius_m}, before);
      for (; point != points_.end() && point->row == row && point->x <= place.x + radius_m; ++point) {
        if (std::abs(point->y - place.y) > radius_m) continue;
        const std::optional<float> offered = cost(point->index);
        if (!offered || (found && *offered >= least)) continue;
        found = point->index;
        least = *offered;
      }
    }
    return found;
  }

 private:
  static constexpr float kRowM = 16;

  struct Point {
    int row = 0;
    float x = 0;
    float y = 0;
    std::size_t index = 0;
  };

  static int row_of(float y) { return static_cast<int>(std::floor(std::clamp(y / kRowM, -1e6F, 1e6F))); }
  static constexpr auto before = [](const Point& a, const Point& b) {
    return std::tie(a.row, a.x) < std::tie(b.row, b.x);
  };

  std::vector<Point> points_;
};

// Objects at one instant, which can be searched at another close to it.
template <class Object>
class Snapshot {
 public:
  Snapshot() = default;
  Snapshot(std::vector<Object> objects, WallTime time)
      : objects_(std::move(objects)), index_(objects_), time_(time) {}

  const std::vector<Object>& objects() const { return objects_; }
  WallTime time() const { return time_; }

  Vec2 position_of(const Object& object, WallTime time) const {
    return object.position + object.velocity * static_cast<float>(seconds(time - time_));
  }

  const Object* nearest(Vec2 place, WallTime time, float gate_m, auto eligible) const {
    const float reach_m =
        gate_m + kFastestMps * std::min(1.0F, static_cast<float>(std::abs(seconds(time - time_))));
    const auto found = index_.best(place, reach_m, [&](std::size_t index) {
      const float distance = norm_squared(position_of(objects_[index], time) - place);
      return distance <= gate_m * gate_m && eligible(objects_[index]) ? std::optional(distance)
                                                                      : std::nullopt;
    });
    return found ? &objects_[*found] : nullptr;
  }
  const Object* nearest(Vec2 place, WallTime time, float gate_m) const {
    return nearest(place, time, gate_m, [](const Object& /*object*/) { return true; });
  }

 private:
  static constexpr float kFastestMps = 45;

  std::vector<Object> objects_;
  PointIndex index_;
  WallTime time_;
};

}  // namespace harborline::check

#pragma once

#include "model/truth.h"

namespace harborline::holdout {

// The world moves, and each vehicle reports, once a tick.
inline constexpr float kTickS = 0.1F;
inline constexpr int kTicksPerSecond = 10;

// A road user as it really is, on the town's plane.
struct Body {
  ObjectClass kind{};
  Size size;
  Vec2 position;
  Vec2 facing{0, 1};
  float speed_mps = 0;

  Vec2 velocity() const { return facing * speed_mps; }
  Vec2 position_after(float elapsed_s) const { return position + facing * (speed_mps * elapsed_s); }
};

constexpr Vec2 right_of(Vec2 direction) { return {direction.y, -direction.x}; }

constexpr bool is_vulnerable(ObjectClass kind) {
  return kind == ObjectClass::kPedestrian || kind == ObjectClass::kCyclist;
}

}  // namespace harborline::holdout

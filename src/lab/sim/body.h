#pragma once

#include <algorithm>
#include <vector>

#include "model/truth.h"

namespace harborline::sim {

inline constexpr float kStepS = static_cast<float>(seconds(kTruthStep));

// Numbered densely within a district.
using BodyId = std::uint32_t;
inline constexpr BodyId kNoBody = ~BodyId{0};

// Something real, on the city's plane.
struct Body {
  Vec2 position;
  Vec2 velocity;
  Vec2 facing{0, 1};  // The unit vector of heading_deg.
  float heading_deg = 0;
  Size size;
  BodyId id = kNoBody;
  ObjectClass kind = ObjectClass::kUnknown;
  bool connected = false;
  bool in_left_turn_lane = false;
  bool weaver = false;
  bool parked = false;

  void face(Vec2 direction) {
    facing = direction;
    heading_deg = heading_of(direction);
  }
  Vec2 position_after(float delay_s) const { return position + velocity * delay_s; }
};

// Roadside sensors are numbered from here. They have a place and a height, and are in no snapshot.
inline constexpr BodyId kFirstRoadside = 900'000;
constexpr bool is_roadside(const Body& body) { return body.connected && body.id >= kFirstRoadside; }

constexpr Vec2 right_of(Vec2 direction) { return {direction.y, -direction.x}; }

// From a place to the nearest point of the box, and zero inside it.
inline float gap_to(const Body& body, Vec2 place) {
  const Vec2 offset = place - body.position;
  return norm({std::max(0.0F, std::abs(dot(offset, body.facing)) - body.size.length / 2),
               std::max(0.0F, std::abs(cross(offset, body.facing)) - body.size.width / 2)});
}

// Where a district's bodies come from.
class Traffic {
 public:
  virtual ~Traffic() = default;

  // Moves on by kStepS, and replaces `bodies` with all that there are. False when a trace has run out.
  virtual bool advance(std::vector<Body>& bodies) = 0;
};

}  // namespace harborline::sim

#pragma once

#include "model/truth.h"

namespace harborline::flatland {

inline constexpr float kStepS = static_cast<float>(seconds(kTruthStep));

// Ghosts and phantoms are bodies too, so that a view of their place can be measured. They hide nothing.
enum class Nature : std::uint8_t { kAbsent, kReal, kSharedGhost, kPhantom };

// Its index is its identity. The connected vehicles come first.
struct Body {
  Nature nature = Nature::kAbsent;
  ObjectClass kind = ObjectClass::kUnknown;
  Vec2 position;
  Vec2 velocity;
  Vec2 facing{0, 1};
  Size size;
};

constexpr Vec2 right_of(Vec2 facing) { return {facing.y, -facing.x}; }

}  // namespace harborline::flatland

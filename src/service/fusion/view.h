// One report on the city's plane, as its holder understood it. Neighbours get the part that concerns them.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "city/area.h"
#include "fusion/compass.h"
#include "fusion/family.h"
#include "fusion/packing.h"

namespace harborline::fusion {

enum class Stance : std::uint8_t {
  kSaw,
  kIs,       // The vehicle's own position, which is a claim about an object like any other.
  kMissed,   // It had a clear view of the place, and reported nothing there.
  kDoubted,  // The same with a fair view, which is evidence but makes no witness for a scene's status.
};

constexpr bool affirms(Stance stance) { return stance <= Stance::kIs; }

// What a vehicle says of one place.
struct Claim {
  Vec2 position;
  Vec2 velocity;
  PackedSize size;  // Zero where not given.
  ObjectClass kind{};
  Stance stance{};
  Heading heading = 0;
  bool has_velocity = false;
  bool has_heading = false;
  bool outlier = false;  // It disagrees with the others on place, size or class, and shapes none of them.
  // For a sighting, the precision of its position. For a miss, its surprise to an honest sensor, in
  // kStrengthPerNat.
  std::uint8_t strength = 0;
};

inline constexpr float kStrengthPerNat = 16;

struct View {
  Vec2 standpoint;
  bool displaced = false;  // Another vehicle already holds the spot that this one claims.
  std::vector<Claim> claims;
};

// The most misses that one view carries. The nearest are kept.
inline constexpr std::size_t kMaxMisses = 128;

// Appends the claims that fall in `area`. False, with nothing appended, if none does.
bool write_view(const View& view, const Area& area, Bytes& out);
// False if the bytes are malformed.
bool read_view(ByteView bytes, View& view);

}  // namespace harborline::fusion

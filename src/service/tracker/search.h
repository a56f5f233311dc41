// Searches by place. They test a vector of tracks at once, which costs less than keeping an index would.
#pragma once

#include <span>

#include "city/shapes.h"
#include "tracker/track.h"

namespace harborline::tracker {

// A table of tracks is padded to a multiple of this.
inline constexpr std::size_t kMostLanes = 16;
inline constexpr Vec2 kNowhere{1e9F, 1e9F};

// A motion, for those who name its halves.
struct Motion {
  Vec2 position;
  Vec2 velocity;
};

// The table at one instant, for a loop over many slots. Valid until the next spawn.
struct Forecast {
  const Track* tracks;
  const Floats* motions;  // At the table's epoch.
  // No sighting farther than this from a track's centre, less its own reach, is in the gate.
  std::span<const float> reaches_m;
  float time_s;

  Floats at_epoch(Slot slot) const { return motions[slot]; }
  Floats motion(Slot slot) const { return carried(motions[slot], time_s); }
  Vec2 operator[](Slot slot) const { return low_of(motion(slot)); }
};

// A claim or a track, with its index or slot.
struct Disc {
  Vec2 centre;
  float reach_m;
  int index;
};

// A claim near enough to a track that it may be in its gate.
struct Candidate {
  float squared_m;
  Slot slot;
  std::int16_t claim;
};

// These list slots in rising order: of the tracks that reach into `bounds`, or have their centres in a disc.
void list_near(const Forecast& tracks, const Bounds& bounds, std::vector<Slot>& out);
void list_within(const Forecast& tracks, Vec2 centre, float radius_m, std::vector<Slot>& out);
// Appends each claim and track whose discs overlap.
void pair_up(const Forecast& tracks, std::span<const Disc> claims, std::vector<Candidate>& out);

}  // namespace harborline::tracker

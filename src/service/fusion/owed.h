// Holds scenes to the promise that nothing reported is dropped.
#pragma once

#include "fusion/tracks.h"

namespace harborline::fusion {

// A sighting's track may be drawn away by other votes before any scene shows it, and an overtaken report
// casts no vote at all. So a sighting is owed to the scenes of the next round, and gets a track of its own,
// with no vote, whenever they would show nothing near it.
class Owed {
 public:
  explicit Owed(Tracks& tracks) : tracks_(tracks) {}

  // Scenes must show something within `within_m` of `place`. `slot` is the sighting's track, or kNoSlot.
  void add(const Claim& sighting, Vec2 place, float within_m, Slot slot, Instant measured, Instant now);
  // Call before a scene is cut. False if there was no room for a sighting.
  bool settle(Instant now);
  void expire(Instant now);
  // For when the tracks are replaced.
  void clear() { drop(debts_.size()); }

 private:
  // What each scene checks. There are hundreds, so the rest of the sighting is kept apart.
  struct Debt {
    Vec2 place;
    float within_m = 0;
    Slot slot = kNoSlot;
    Instant measured;
  };
  struct Sighting {
    Claim claim;
    Instant arrived;
  };

  bool is_near(Slot slot, Vec2 place, Instant measured, float within_m) const;
  Slot find_or_start(const Debt& debt, Claim sighting);
  // Drops all before this place.
  void drop(std::size_t end);

  Tracks& tracks_;
  // In order of arrival. Those before `first_` are dropped, and their room is taken back from time to time.
  std::vector<Debt> debts_;
  std::vector<Sighting> sightings_;
  std::size_t first_ = 0;
  Instant settled_;
  bool overflowed_ = false;
};

}  // namespace harborline::fusion

// Works out how well a vehicle can see each track near it.
#pragma once

#include "city/city.h"
#include "fusion/reach.h"
#include "fusion/shadows.h"

namespace harborline::fusion {

struct Glimpse {
  Slot slot = kNoSlot;
  Family family{};
  std::uint8_t band = 0;
  bool in_proven_range = false;
  Exposure exposure;
};

struct Survey {
  Reach reach;
  Optics optics;
  bool reported_too = false;  // Also the tracks that the vehicle did report.
};

class Cover {
 public:
  // The tracks in reach of which the vehicle may see a fair part. Those that it reported are left out, unless
  // the survey has `reported_too`. Valid until the next call.
  std::span<const Glimpse> survey(const City& city, const Survey& survey, const Associator& matches,
                                  const Tracks& tracks, const Forecast& forecast);

  // Whether another vehicle overlapped that one, so that nobody can say what it could see.
  bool hemmed_in() const { return hemmed_in_; }

 private:
  // Adds a box for each of `near_` that counts, moves those to its front, and picks the subjects.
  void add_tracks(const Survey& survey, float range_m, const Associator& matches, const Tracks& tracks,
                  const Forecast& forecast);
  void add_walls(Vec2 standpoint);

  std::vector<Wall> walls_;
  std::vector<Slot> near_;
  bool hemmed_in_ = false;
  Shadows shadows_;
  std::vector<std::uint16_t> subjects_;  // Indexes into near_.
  std::vector<Exposure> exposures_;
  std::vector<std::uint16_t> in_sight_;  // Indexes into subjects_.
  std::vector<Glimpse> glimpses_;
};

}  // namespace harborline::fusion

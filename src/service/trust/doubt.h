// Where a region knows that it lacks witnesses.
#pragma once

#include "city/city.h"

namespace harborline::trust {

// The witnesses that are left may be a minority, so what they say of a place in doubt counts neither against
// a vehicle nor for it, and refutes nothing.
class Doubt {
 public:
  // The city must outlive it.
  explicit Doubt(const City& city) : city_(city) {}

  // The regions whose vehicles' votes are not coming in.
  void set_missing(std::span<const RegionId> regions) { missing_.assign(regions.begin(), regions.end()); }
  bool any() const { return !missing_.empty(); }

  // How far witnesses are taken to see.
  float sight_m() const { return sight_m_; }
  // One has seen this far, so the missing ones may too.
  void note_sight(float range_m);

  // Whether a vehicle on a missing region's roads could see a place within `within_m` of this one.
  bool covers(Vec2 place, float within_m = 0) const;

 private:
  const City& city_;
  std::vector<RegionId> missing_;
  float sight_m_ = kTrackingMarginM;
};

}  // namespace harborline::trust

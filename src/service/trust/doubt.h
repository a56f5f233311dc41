// Where a region knows that it lacks witnesses.
#pragma once

#include "city/city.h"
#include "trust/kinds.h"

namespace harborline::trust {

struct Whereabouts {
  Vec2 centre;
  float radius_m = 0;
};

// A region whose vehicles' votes are not coming in.
struct Absence {
  RegionId region{};
  float range_m = 0;                // None of them sees further.
  std::optional<Whereabouts> only;  // If only some are missing.
};

// The witnesses that are left may be a minority, so what they say of a place in doubt counts neither against
// a vehicle nor for it, and decides nothing. A missing vehicle may stand anywhere that its region serves. It
// can see an object as far off as its range, and can deny one only within kLookRangeM.
class Doubt {
 public:
  // The city must outlive it.
  explicit Doubt(const City& city) : city_(city) {}

  void set_missing(std::span<const Absence> regions) { missing_.assign(regions.begin(), regions.end()); }
  bool any() const { return !missing_.empty(); }

  // Whether a missing vehicle could say so of an object within `within_m` of the place.
  bool may_be_seen(Vec2 place, float within_m = 0) const;
  bool may_be_denied(Vec2 place, float within_m = 0) const;
  // Whether one could side with a vehicle that is taken to tell that lie.
  bool covers(Lie lie, Vec2 place, float within_m = 0) const {
    return lie == Lie::kHidden ? may_be_denied(place, within_m) : may_be_seen(place, within_m);
  }

 private:
  bool is_within(float range_m, Vec2 place, const Absence& absent) const;

  const City& city_;
  std::vector<Absence> missing_;
};

}  // namespace harborline::trust

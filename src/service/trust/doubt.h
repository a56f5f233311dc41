// Where a region knows that it lacks witnesses.
#pragma once

#include <limits>

#include "city/city.h"
#include "trust/kinds.h"

namespace harborline::trust {

// Where some missing vehicles may be, and how far they see.
struct Whereabouts {
  Vec2 centre;
  float radius_m = 0;
  float range_m = 0;
  int vehicles = 1;
};

// A region whose vehicles' votes are not coming in.
struct Absence {
  RegionId region{};
  float range_m = 0;                // None of them sees further.
  std::optional<Whereabouts> only;  // If only these are missing. Otherwise there may be any number.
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

  // Whether `needed` missing vehicles could say so of an object within `within_m` of the place.
  bool may_be_seen(Vec2 place, float within_m = 0, int needed = 1) const {
    return are_in_reach(needed, place, within_m, std::numeric_limits<float>::infinity());
  }
  bool may_be_denied(Vec2 place, float within_m = 0, int needed = 1) const;
  // Whether so many could side with a vehicle that is taken to tell that lie.
  bool covers(Lie lie, Vec2 place, float within_m = 0, int needed = 1) const {
    return lie == Lie::kHidden ? may_be_denied(place, within_m, needed)
                               : may_be_seen(place, within_m, needed);
  }

 private:
  bool are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const;

  const City& city_;
  std::vector<Absence> missing_;
};

}  // namespace harborline::trust

// Where a region knows that it lacks witnesses.
#pragma once

#include "city/city.h"
#include "trust/kinds.h"
#include "trust/look.h"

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

// Two accounts of one object: the judged vehicle's, and that of the witnesses whose votes count.
struct Dispute {
  Figure claim;
  Figure reference;
};

// A neighbour's vehicle whose views come too late to have weight. They still show what it would say.
struct LateWitness {
  struct Sighting {
    Vec2 position;  // Of its track, now.
    Vec2 velocity;
    Figure claim;  // Its own word, at its instant.
  };

  bool lists(Vec2 place, float within_m) const;
  // Its miss of a new object would come later still.
  bool may_deny(Vec2 place) const;
  // Whether its own word is nearer to the claim, in what that lie would alter.
  bool seconds(Lie lie, const Dispute& dispute, Instant disputed_at) const;

  Vec2 standpoint;
  Instant instant;
  std::vector<Sighting> sightings;
};

// The witnesses that are left may be a minority, so what they say of a place in doubt counts neither against
// a vehicle nor for it, and decides nothing. A missing vehicle may stand anywhere that its region serves. It
// can see an object as far off as its range, and can deny one only within kLookRangeM.
class Doubt {
 public:
  // The city must outlive it.
  explicit Doubt(const City& city) : city_(city) {}

  void set_missing(std::span<const Absence> regions) { missing_.assign(regions.begin(), regions.end()); }
  void set_late(std::vector<LateWitness> witnesses) { late_ = std::move(witnesses); }
  // What the report that is being judged describes.
  void set_instant(Instant instant) { instant_ = instant; }
  bool any() const { return !missing_.empty() || !late_.empty(); }

  // Whether `needed` missing vehicles could say so of an object within `within_m` of the place.
  bool may_be_seen(Vec2 place, float within_m = 0, int needed = 1) const;
  bool may_be_denied(Vec2 place, float within_m = 0, int needed = 1) const;
  // Whether so many could side with a vehicle that is taken to tell that lie.
  bool covers(Lie lie, Vec2 place, float within_m = 0, int needed = 1) const;
  // How many late witnesses side with it. On a false account of an object, their own accounts show that.
  int late_seconders(Lie lie, Vec2 place) const;
  int late_seconders(Lie lie, const Dispute& dispute) const;
  // Whether so many could side with it, of those that are not heard at all.
  bool unheard_cover(Lie lie, Vec2 place, float within_m, int needed) const;
  // Whether a region that serves this place is missing as a whole.
  bool lacks_region_at(Vec2 place) const;
  // Whether any could say anything of that ground.
  bool bears_on(Vec2 place, float within_m) const;

 private:
  bool are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const;
  int count_late(const auto& says_so) const;

  const City& city_;
  std::vector<Absence> missing_;
  std::vector<LateWitness> late_;
  Instant instant_;
};

}  // namespace harborline::trust

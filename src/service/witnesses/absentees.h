#pragma once

#include "witnesses/roll.h"
#include "witnesses/whereabouts.h"

namespace harborline::witnesses {

// The witnesses that a known fault keeps away, here or in a neighbour. Each could say anything within its
// range.
class Absentees {
 public:
  // Both must outlive it.
  Absentees(Roll& roll, const Area& ground) : roll_(roll), ground_(ground) {}

  // A fault may be keeping the region's own vehicles away.
  void await_members(Instant now);
  // It is that some are cut off from this node. Only such a fault is handed on to the next leader.
  void note_cut(Instant now);
  // Where the neighbours' vehicles may be, whose votes are not coming in.
  void lack_beyond(std::span<const Whereabouts> missing) { beyond_.assign(missing.begin(), missing.end()); }
  void find_missing(Instant now);

  bool empty() const { return missing_.empty() && beyond_.empty(); }
  bool is_missing(const Witness& witness, Instant now) const;
  bool is_cut_off(const Witness& witness, Instant now) const {
    return now < cut_until_ && now - witness.last_heard() > witness.heard_within && is_missing(witness, now);
  }
  // The region's own, in few enough discs to tell a neighbour.
  std::span<const Whereabouts> to_tell() const { return told_; }
  // For the next leader, which can't tell them from the dossiers.
  std::vector<Member> to_hand_on(Instant now) const;
  bool is_kept_from_dossier(VehicleId vehicle) const;
  // Whether a region that serves this place is missing as a whole.
  bool lacks_region_at(Vec2 place) const;
  // Whether one that is known of, and not only a whole region, may have a view of the place.
  bool is_one_near(Vec2 place) const;
  // Whether so many may see within so far of the place, if none sees farther than the last.
  bool are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const;

 private:
  void note_lull(Instant began, Instant now);
  // In rising order of id.
  std::vector<const Witness*> own(Instant now) const;
  Whereabouts whereabouts_of(const Witness& witness, Instant now) const;
  bool has_spoken(VehicleId vehicle) const;

  Roll& roll_;
  const Area& ground_;
  std::vector<Whereabouts> missing_;
  std::vector<Whereabouts> told_;
  std::vector<Whereabouts> beyond_;
  Instant awaited_since_;  // Members last heard before this had stopped by themselves.
  Instant awaited_until_ = Instant::min();
  Instant cut_until_ = Instant::min();
};

}  // namespace harborline::witnesses

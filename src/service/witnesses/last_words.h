#pragma once

#include "tracker/tracker.h"
#include "witnesses/roll.h"

namespace harborline::witnesses {

inline sight::Figure figure_of(const tracker::Claim& claim) {
  return {claim.position,  claim.velocity, claim.has_heading ? kDirections[claim.heading] : Vec2{},
          claim.size,      claim.kind,     claim.has_velocity && !claim.followed,
          claim.has_height};
}

// A witness whose votes have lapsed, or came too late, stands by its last word. Only this writes the tracks'
// `unheard_seen` and `unheard_missed`.
class LastWords {
 public:
  // Both must outlive it.
  LastWords(tracker::Tracker& tracker, Roll& roll) : tracker_(tracker), roll_(roll) {}

  void keep(const tracker::Voter& voter, bool late);
  // It may be saying either of each.
  void keep_unknown(Witness& witness, std::span<const tracker::Subject> subjects);
  void drop(Witness& witness);
  // Its votes have been counted with weight. A member that is heard speaks for its group.
  void give_way_to(const tracker::Voter& voter);
  // Drops those that have stood for long enough.
  void end_round(Instant now);
  void forget_tracks();

  // What each last listed near the place.
  std::vector<sight::Figure> accounts_of(Vec2 place) const;
  // Whether one for the object, or against it, is from a witness that has fallen silent.
  bool has_fallen_silent(ObjectId object, bool seen) const;
  // Whether those that are heard would prevail against its last word, and don't while last words count.
  bool dissents(const Witness& witness) const;

 private:
  using Seat = std::tuple<GroupId, tracker::Slot, std::uint16_t>;

  void tally(const tracker::Vote& vote, int sign);

  tracker::Tracker& tracker_;
  Roll& roll_;
  std::vector<std::pair<Vec2, VehicleId>> with_words_;  // And some that have since taken theirs back.
  // A group has one voice on a track. This is the member's word that stands for it.
  absl::flat_hash_map<Seat, std::pair<VehicleId, tracker::Vote>> seats_;
};

}  // namespace harborline::witnesses

// Sets a located view beside what the other vehicles say, track by track, in the judge's terms.
#pragma once

#include "fusion/backdrop.h"
#include "fusion/denials.h"
#include "tracker/tracker.h"
#include "trust/pair.h"

namespace harborline::fusion {

inline trust::Figure figure_of(const tracker::Claim& claim) {
  return {claim.position,  claim.velocity, claim.has_heading ? kDirections[claim.heading] : Vec2{},
          claim.size,      claim.kind,     claim.has_velocity && !claim.followed,
          claim.has_height};
}

// The look of a vehicle that has never listed the track.
trust::Look look_from_afar(const tracker::Tracker& tracker, tracker::Slot slot, Instant now);

// What decides which tracks get a look from one report, and which of a crowd are scenery.
struct Focus {
  const Backdrop* backdrop = nullptr;
  bool sampled = false;
  std::span<const trust::Pair> pairs;
  float elapsed_s = 0;  // Since those were placed.
  const Report* report = nullptr;
};

class Looks {
 public:
  // Votes on a claim outside `area` may not have come here, so it gets a look only if another region has
  // denied it. Valid until the next call.
  trust::LookList fill(tracker::Tracker& tracker, const tracker::View& view, const Area& area,
                       const Denials& denials, Instant now, const Focus& focus = {});
  // ETSI lets a list leave out vehicles that announce themselves. One that has none, and lacks several in a
  // good view, says nothing of them. It asks the judge's votes.
  bool leaves_senders_out() const;
  bool lists_a_sender() const { return lists_a_sender_; }
  // Such a list does not answer for them.
  void excuse_senders();
  // The votes that the judge has written into the looks.
  void list_misses(std::vector<tracker::Miss>& out) const;

 private:
  void begin_unlisted(trust::Look* first, const tracker::Tracks& tracks, const tracker::View& view,
                      Instant now);
  void set_scenery_apart(const tracker::Tracker& tracker, const tracker::View& view, const Focus& focus);

  std::vector<trust::Scenery> scenery_;
  std::vector<float> x_, y_;
  std::vector<Mask> in_focus_;
  std::vector<trust::Look> room_;  // It never shrinks, which saves clearing each look.
  std::span<trust::Look> unlisted_;
  std::vector<tracker::Slot> slots_;  // Of those.
  std::vector<bool> are_senders_;     // Likewise, unless the view lists another sender.
  bool lists_a_sender_ = false;
  std::vector<tracker::Slot> trains_;  // Those of `slots_` that are very long, and that one vehicle lists.
};

}  // namespace harborline::fusion

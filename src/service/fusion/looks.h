// Sets a located view beside what the other vehicles say, track by track, in the judge's terms.
#pragma once

#include "fusion/backdrop.h"
#include "fusion/denials.h"
#include "judge/pair.h"
#include "sight/sight.h"
#include "tracker/tracker.h"

namespace harborline::fusion {

// The look of a vehicle that has never listed the track.
sight::Look look_from_afar(const tracker::Tracker& tracker, tracker::Slot slot, Instant now);

// What decides which tracks get a look from one report, and which of a crowd are scenery.
struct Focus {
  const Backdrop* backdrop = nullptr;
  bool sampled = false;
  std::span<const judge::Pair> pairs;
  float elapsed_s = 0;  // Since those were placed.
  const Report* report = nullptr;
};

class Looks {
 public:
  // Votes on a claim outside `area` may not have come here, so it gets a look only if another region has
  // denied it. Valid until the next call.
  sight::LookList fill(tracker::Tracker& tracker, const tracker::View& view, const Area& area,
                       const Denials& denials, Instant now, const Focus& focus = {});
  // ETSI lets a list leave out vehicles that announce themselves. One that has none, and lacks several in a
  // good view, says nothing of them. The glances are of these looks.
  bool leaves_senders_out(std::span<const sight::Glance> glances) const;
  bool lists_a_sender() const { return lists_a_sender_; }
  // Such a list does not answer for them.
  void excuse_senders();
  void list_misses(std::span<const sight::Glance> glances, std::vector<tracker::Miss>& out) const;

 private:
  void begin_unlisted(sight::Look* first, const tracker::Tracks& tracks, const tracker::View& view,
                      Instant now);
  void set_scenery_apart(const tracker::Tracker& tracker, const tracker::View& view, const Focus& focus);

  std::vector<sight::Scenery> scenery_;
  std::vector<float> x_, y_;
  std::vector<Mask> in_focus_;
  std::vector<sight::Look> room_;  // It never shrinks, which saves clearing each look.
  std::span<sight::Look> unlisted_;
  std::vector<tracker::Slot> slots_;  // Of those.
  std::vector<bool> are_senders_;     // Likewise, unless the view lists another sender.
  bool lists_a_sender_ = false;
  std::vector<tracker::Slot> trains_;  // Those of `slots_` that are very long, and that one vehicle lists.
};

}  // namespace harborline::fusion

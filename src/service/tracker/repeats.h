// A sender may list one object twice. A track of the copy would pass for a second object: it would hide the
// first, split its votes, and stand over its sensor.
#pragma once

#include "tracker/associate.h"

namespace harborline::tracker {

class Repeats {
 public:
  // The view has been matched, and all three must outlive this.
  Repeats(const View& view, const Associator& matches, Tracks& tracks)
      : view_(view), matches_(matches), tracks_(tracks) {}

  // Whether a sighting that has no track should start none.
  bool is_repeat(const Claim& claim) const;
  // Whether the report lists both tracks, and so shows that they are two objects.
  bool tells_apart(Rivals rivals) const;

 private:
  bool may_be_moved(const Claim& claim, bool just_now) const;

  const View& view_;
  const Associator& matches_;
  Tracks& tracks_;
};

}  // namespace harborline::tracker

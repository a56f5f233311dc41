#pragma once

#include "region/rhythm.h"

namespace harborline::region {

// How far one source's reports are known to have come in, with none missing. A region's own vehicles are one
// source, and each neighbour is another. A scene is whole only if every source is complete.
class Completeness {
 public:
  // All that the source accepted before this instant has come, or was lost in a gap that has been noted.
  void advance_to(Instant instant) { through_ = std::max(through_, instant); }
  // Reports up to now may be missing for good. The gap matters until their vehicles have listed all again.
  void note_gap(Instant now, Duration slowest_listing) {
    gap_until_ = std::max(gap_until_, now + incomplete_for(slowest_listing));
  }

  // Nothing while a gap still matters.
  std::optional<Instant> through(Instant now) const {
    return now >= gap_until_ ? std::optional(through_) : std::nullopt;
  }
  bool complete(Instant now) const { return now >= gap_until_ && now - through_ <= kViewsDueWithin; }

 private:
  Instant through_{-1h};
  Instant gap_until_{-1h};
};

}  // namespace harborline::region

#pragma once

#include <utility>

#include "intake/arrival.h"
#include "intake/past.h"
#include "tracker/view.h"

namespace harborline::intake {

// No vote is recalled after this long.
inline constexpr Duration kLongStall = tracker::kLongestInterval + tracker::kVoteGrace;

// Says how much time each of a sender's judged reports stands for.
//
// Time is the node's. A sender's dates only even out its radio's jitter: over any number of reports, the time
// counted differs from the time that has passed by at most 200 ms, whatever they say, but for the first
// report after a long stall.
class Clock {
 public:
  // How long a report was on its way, if its sender's fast clock may hide that. Zero otherwise.
  static Duration hidden_delay(const Kept& kept, WallTime date, WallTime now);

  // The seconds since the sender's last judged report, here or elsewhere. Moves the kept times on.
  float count(const Arrival& arrival, const Past& past, Instant now);
  // The seconds from the instant that its last judged report described to this one's, after alignment.
  float move_on_to(Instant described);
  Instant counted_to() const { return counted_ ? counted_->to : Instant::min(); }
  void stop() { counted_.reset(); }

 private:
  // Of its last judged report.
  struct Counted {
    Instant to;
    Instant measured;
    Instant described;
  };

  static Counted counted_by(const Past& past, const Arrival& arrival, Instant now);

  std::optional<Counted> counted_;
};

}  // namespace harborline::intake

#pragma once

#include "intake/upsets.h"
#include "sight/examination.h"
#include "tracker/view.h"

namespace harborline::intake {

// A sender is remembered for this long, and so are its gaps. Longer allows for a rate that falls more seldom,
// and keeps the sightings of more that have stopped.
inline constexpr Duration kMemory = 10s;

// How often a sender reports, and so how long its votes stand and when it is overdue.
class Cadence {
 public:
  // What came before a report from the sender itself.
  struct Wait {
    bool is_long = false;      // There was room in it for another report.
    bool is_stall = false;     // The node was not running, and may have lost any number.
    bool is_numbered = false;  // The reports before and after it both have numbers,
    bool skips = false;        // which show that some have not come here.
  };

  // Of the report that comes next.
  void note_sequence(std::optional<std::uint32_t> sequence);
  // Comes first for each view. Returns the gap since the sender's last one here.
  Duration begin(const tracker::View& view, bool is_foreign, Instant now);
  // Says in a view from the sender itself when the next is due. `elapsed_s` is since its last judged one.
  Wait pace(tracker::View& view, Instant last_loss, const Upsets& upsets, Instant now, float elapsed_s);
  // Nobody will judge that view.
  void note_unjudged();
  // Gives the judge the report's times. True if the judge here has not had the report before this one.
  bool explain(sight::Examination& examination, const tracker::View& view, const Upsets& upsets, Instant now);
  // The view has become its sender's votes.
  void close(const tracker::View& view);
  void retime(Duration later);

  // These are of its latest view.
  bool is_foreign() const { return is_foreign_; }
  Instant measured() const { return measured_; }
  Instant heard() const { return heard_; }
  Duration next_within() const { return next_within_; }
  // Its sender could know of the tracks that were here by this instant.
  Instant knew_until() const;
  // How long it takes to list all that it sees. One that is overdue may be slower than it has yet shown.
  Duration slowest_listing(Instant now) const;

 private:
  struct Gap {
    Duration length{};
    Instant ended;
  };

  void note_gap(Duration gap, Instant now);
  Duration longest_gap() const { return std::max(longest_[0].length, longest_[1].length); }
  // One outage does not make it longer.
  Duration longest_that_recurs() const { return std::min(longest_[0].length, longest_[1].length); }
  bool has_skipped() const { return step_ > 1U; }
  bool follows_on() const { return gap_ <= 2 * tracker::kLongestInterval; }

  std::optional<std::uint32_t> sequence_;
  std::optional<std::uint32_t> step_;  // From the number before that one.
  bool is_foreign_ = false;
  bool was_foreign_ = false;
  bool was_unjudged_ = false;
  Instant measured_ = tracker::kLongAgo;
  Instant heard_ = tracker::kLongAgo;
  Duration gap_{};
  Duration last_gap_{};  // The one before. Zero if that was a break.
  // The two longest between its recent reports. Its rate may change from one report to the next.
  std::array<Gap, 2> longest_{};
  Duration interval_{};
  Duration next_within_{};
  Duration lists_within_{};
  Instant resumed_;  // Since then its reports have come, and been judged, without a break.
};

}  // namespace harborline::intake

#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/time.h"
#include "region/rhythm.h"

namespace harborline::region {

// Whether the reports behind the tracks were aged by the time of day as it is now known. One that was
// taken to be younger or older than it was has put its objects in the wrong place, and they stay there for a
// while after the clock is set right. See journal/time-of-day.md.
class TimeLine {
 public:
  // A report with this date was taken to be measured at that instant. If `may_be_postdated`, that may only be
  // because none is taken to be measured after it arrived.
  void note(WallTime date, Instant measured, bool may_be_postdated, Instant now) {
    const Duration origin = origin_of({measured, date});
    if (now >= spans_.front().began + kSpan) {
      std::shift_right(spans_.begin(), spans_.end(), 1);
      spans_.front() = {now};
    }
    Span& span = spans_.front();
    span.earliest = std::min(span.earliest, origin);
    if (!may_be_postdated) span.latest = std::max(span.latest, origin);
  }

  // Two reports' dates say how far apart they are, whatever the node's clock says. So the tracks are kept on
  // the time line of the latest report, and this returns how much later all that they hold has then happened.
  Duration follow(WallTime date, Instant measured) {
    const Duration origin = origin_of({measured, date});
    const Duration later = std::exchange(tracks_origin_, origin).value_or(origin) - origin;
    const Duration step = std::chrono::abs(later);
    return step > kTolerance && step <= kMostFollowed ? later : Duration{};
  }
  // Whether a report that was aged so is dated after the time of day, by more than is harmless.
  static bool is_postdated(WallTime date, Instant measured, Now now) {
    return origin_of({measured, date}) > origin_of(now) + kTolerance;
  }
  // The tracks may be on any time line now.
  void lose_tracks() { tracks_origin_.reset(); }

  // The last leader's tracks were misplaced, and may be until then.
  void inherit_error(Instant until) { inherited_until_ = until; }

  // Until when tracks may be misplaced.
  Instant in_error_until(Now now) const {
    const Duration origin = origin_of(now);
    Instant until = inherited_until_;
    for (const Span& span : spans_) {
      if (span.earliest < origin - kTolerance || span.latest > origin + kTolerance)
        until = std::max(until, span.began + kSpans * kSpan);
    }
    return until;
  }
  bool agrees_with(Now now) const { return now.mono >= in_error_until(now); }

 private:
  // A report counts for all but one of the spans at least, which is longer than a track outlives it.
  static constexpr int kSpans = 8;
  static constexpr Duration kSpan = 200ms;
  // More lets a larger error pass unmarked. Less marks scenes for the uncertainty of a good correction.
  static constexpr Duration kTolerance = 60ms;
  // A straggler and a prompt report differ by less. Beyond it a clock is wrong, and may be a vehicle's.
  static constexpr Duration kMostFollowed = kOldestReport + kTolerance;

  // Of the origins by which reports were aged.
  struct Span {
    Instant began{-1h};
    Duration earliest = Duration::max();
    Duration latest = Duration::min();
  };

  // The time of day less the monotonic time.
  static Duration origin_of(Now now) { return now.wall.time_since_epoch() - now.mono.time_since_epoch(); }

  std::array<Span, kSpans> spans_{};  // The newest first.
  Instant inherited_until_{-1h};
  std::optional<Duration> tracks_origin_;
};

}  // namespace harborline::region

// A region's timing.
#pragma once

#include "intake/arrival.h"

namespace harborline::region {

// Between commits. Shorter puts evidence to use sooner, and costs replication.
inline constexpr Duration kRound = 100ms;
// Between a commit and an early one that a flag or a waiting vehicle asks for. It bounds what they can cost.
inline constexpr Duration kEarlyCommitGap = 20ms;
// A leader that a quorum last confirmed this long ago may have been replaced, and gives no weight.
// It is under 250 ms by more than a clock can drift.
inline constexpr Duration kTrustLease = 249ms;
// The same for a neighbour that got its stamp from that leader. Under 300 ms, so that an old weight is gone
// by then however long its view was held up. Shorter drops witnesses over a boundary when a commit or a
// report is late.
inline constexpr Duration kForeignLease = 295ms;
// A lease is renewed without a commit for this long after the last one was sent. Longer rides out slower
// disks, and lets trust fall further behind the evidence.
inline constexpr Duration kRenewLeaseFor = 500ms;

// Between a busy segment's frames. It is most of a report's latency. Longer shares a frame among more
// reports.
inline constexpr Duration kFrameGap = 10ms;
// Batches of views leave on this beat, and at most on every second one to each neighbour. Longer sends fewer
// messages, and ages what is seen over a boundary.
inline constexpr Duration kViewGap = 20ms;
// The longest between batches to a neighbour that listens. Longer sends fewer messages, and leaves less room
// for a late one.
inline constexpr Duration kPulse = 60ms;
// A scene has every report that a neighbour accepted this long before, or is marked truncated. Shorter marks
// more scenes on a busy machine.
inline constexpr Duration kViewsDueWithin = 100ms;
// A leader vouches for its region's reports until this long after a quorum confirmed it, and a successor
// that can't reach it answers none until then. Longer slows a takeover, and shorter marks scenes for a slower
// follower.
inline constexpr Duration kAttestFor = kRound;
// The longest between a segment's frames on the feed. Under 100 ms, so that a late timer still meets that.
inline constexpr Duration kFeedGap = 90ms;

// A lane that is behind still judges a vehicle this soon after it last did, so every second report at 10 Hz.
// Longer saves more, and lets the vehicle's votes lapse.
inline constexpr Duration kJudgeWithin = 150ms;

using intake::kOldestReport;
// A report dated this far ahead comes from a wrong clock, and counts towards the alarm.
inline constexpr Duration kClockTolerance = 250ms;
// A frame is stale if keeping its segment's times in order puts it further ahead of the clock than this.
inline constexpr Duration kMostMisdating = 30ms;
// After its votes were lost, a neighbour's witnesses have all reported again and been passed on within this.
inline constexpr Duration kWitnessesBackWithin = kRound + 2 * kViewGap;
// A vehicle that reports less often than this has its votes' lease renewed between its reports.
inline constexpr Duration kSlowInterval = 150ms;
// After its votes were lost, a neighbour's slow witnesses are waited for this long at most: two reports,
// since the first may bring a stamp that has yet to be committed.
inline constexpr Duration kSlowWitnessesBackWithin = 2400ms;
// A dossier sent to a region that is down is out of reach until it returns, so one goes only to a region
// heard from this recently.
inline constexpr Duration kJustHeard = 300ms;
// A region with no input for this long has nothing left to show or to save.
inline constexpr Duration kIdleAfter = 3s;
// A sleeping region makes no commits, and its replicas confirm its leader once a second. After this long
// without, it takes its majority for lost. It gives no weight on the strength of this.
inline constexpr Duration kSleepingLease = 1400ms;
// A region that wakes holds its frames for up to this long, so that its first commit can keep them from being
// degraded, and its neighbours' word from being truncated.
inline constexpr Duration kWakeWithin = 40ms;
// A silent vehicle's dossier goes home after this. Longer rides out tunnels, and keeps more state in each
// round.
inline constexpr Duration kParkAfter = 10s;

// The first instant after `time` on a grid. Regions that share a grid share their wake-ups, writes and syncs.
constexpr Instant next_beat(Instant time, Duration period, Duration phase = {}) {
  return time + period - (time.time_since_epoch() + phase) % period;
}

}  // namespace harborline::region

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "host/peer_messages.h"

namespace harborline::host {

// How a lane works through its queue.
struct Pace {
  int slice = 0;  // Reports served in one turn. More spend less on turns, and keep followers' probes waiting.
  Duration hurry_after{};  // A report that has been queued this long may be shown and not judged.
  Duration frames_wait{};  // For the queue to empty. Longer sends fewer frames, and later ones.
};
inline constexpr Pace kUsualPace{32, 20ms, 5ms};
// A small machine that stays busy is held up by its host, so the leader of a crowd there hurries sooner.
inline constexpr Pace kCrowdedPace{8, 3ms, 15ms};

// Every report of a lane waits here, however it came. They leave in the order that they reached their first
// node. A lane that is behind, as after a takeover, serves each once however many copies its vehicle sent,
// and drops what is late.
class ReportQueue {
 public:
  struct Turn {
    PendingReport report;
    std::optional<Refusal> dropped;  // Why it is not worth an answer.
  };

  // False if there is no room.
  bool add(PendingReport report);
  bool empty() const { return waiting_.empty(); }
  // Removes the first. There must be one.
  Turn take(Instant now);

  // After a stall, a report may wait for as long as it can still be answered in time. In lasting overload a
  // standing queue would make every answer that late, so the limit drops. It then rises with the time for
  // which the vehicle has gone unserved, so that vehicles take turns.
  Duration longest_wait(std::optional<VehicleId> vehicle, Instant now) const;
  bool has_served(VehicleId vehicle) const { return served_.contains(vehicle); }
  // How long a report, or a datagram that was dropped unopened, had waited.
  void note_wait(Duration waited, Instant now);
  // The report will be answered by the next frame.
  void note_served(const wire::Request& request, Instant now);
  void sweep(Instant now);

 private:
  struct Served {
    WallTime measured;
    Instant at;
    bool resent = false;
  };

  bool crossed_its_answer(const PendingReport& report) const;

  std::deque<PendingReport> waiting_;
  absl::flat_hash_map<VehicleId, Served> served_;
  Instant standing_since_;  // Every wait has been long since then.
  Instant last_wait_noted_;
};

}  // namespace harborline::host

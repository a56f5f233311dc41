#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "host/turns.h"

namespace harborline::host {

// How a lane works through its queue.
struct Pace {
  // Reports served in one turn, by each core. More spend less on turns, and keep followers' probes waiting.
  std::size_t slice = 0;
  Duration hurry_after{};  // A report that has been queued this long may be shown and not judged.
  Duration frames_wait{};  // For the queue to empty. Longer sends fewer frames, and later ones.
};
inline constexpr Pace kUsualPace{32, 20ms, 5ms};
// A small machine that stays busy is held up by its host, so the leader of a crowd there hurries sooner.
inline constexpr Pace kCrowdedPace{8, 3ms, 15ms};
inline constexpr Pace kOverloadedPace{16, 0ms, 15ms};

// Every report of a lane waits here, however it came. They leave in the order that they reached their first
// node. A lane that is behind, as after a takeover, serves each once however many copies its vehicle sent,
// and drops what is late. If it stays behind it is overloaded, and vehicles take turns.
class ReportQueue {
 public:
  struct Turn {
    PendingReport report;
    std::optional<Refusal> dropped;  // Why it is not worth an answer.
  };

  // Returns why not, if there is no room or it is not the vehicle's turn.
  std::optional<Refusal> add(PendingReport report);
  bool empty() const { return !has_others() && strangers_.empty(); }
  // Removes the first. There must be one.
  Turn take(Instant now);
  // Removes the reports that have waited too long for a turn.
  void expire(Instant now, const std::function<void(const PendingReport&)>& on_drop);

  bool is_behind(Instant now) const;
  // Whether a report that has just been taken may be shown and not judged.
  bool hurries(const PendingReport& report, const Pace& pace, Instant now) const;
  bool is_overloaded() const { return overloaded_; }
  // Whether to drop a datagram unopened, for its age or because of the vehicle that it claims to be from.
  bool refuses(std::optional<VehicleId> claimed, RegionId region, Duration waited, Instant now);
  bool is_located(VehicleId vehicle, RegionId region, Instant now) const {
    return turns_.is_located(vehicle, region, now);
  }
  // The report will be answered by the next frame.
  void note_served(const wire::Request& request, Instant now);
  void set_suspect(VehicleId vehicle, bool is_suspect) { turns_.set_suspect(vehicle, is_suspect); }
  void sweep(Instant now);

 private:
  bool has_others() const { return waiting_.size() + turns_.size() > 0; }

  struct Served {
    WallTime measured;
    Instant at;
    bool resent = false;
  };

  bool crossed_its_answer(const PendingReport& report) const;
  void note_wait(Duration waited, Instant now);
  void end_overload_if_calm(Instant now);

  std::deque<PendingReport> waiting_;    // Those that came before any overload.
  std::deque<PendingReport> strangers_;  // They get only spare time, so their loss marks no scene.
  Turns turns_;
  bool overloaded_ = false;
  Instant last_shed_;
  absl::flat_hash_map<VehicleId, Served> served_;
  Instant standing_since_;  // Every wait has been long since then.
  Instant last_wait_noted_;
  Instant pressed_until_ = Instant::min();
};

}  // namespace harborline::host

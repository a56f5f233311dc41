#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "host/door.h"
#include "host/shedder.h"

namespace harborline::host {

// The reports of a lane that is behind, as it is after a takeover. They are served a slice at a time, so that
// frames, commits and followers' probes get their turns, in order of deadline, and once however many copies
// their vehicles sent.
class Backlog {
 public:
  struct Entry {
    wire::Request request;
    RegionId region{};
    Caller caller;
  };
  struct Turn {
    Entry entry;
    std::optional<Refusal> dropped;  // Why it is not worth an answer.
  };

  // Whether a report must take its turn here, and not be served at once.
  bool must_wait(const Caller& caller, Instant now) const;
  // False if there is no room.
  bool add(Entry entry, Instant now);
  bool empty() const { return waiting_.empty(); }
  // Removes the most urgent. There must be one.
  Turn take(Instant now);

  // The report will be answered by the next frame.
  void note_served(const wire::Request& request, Instant now);
  // Nothing, if it has not been served lately.
  std::optional<Duration> unserved_for(VehicleId vehicle, Instant now) const;
  void sweep(Instant now);

 private:
  struct Served {
    WallTime measured;
    Instant at;
    bool resent = false;
  };

  using Queue = std::multimap<Instant, Entry>;

  bool crossed_its_answer(const Entry& entry) const;
  static bool is_cheap_second_way(const Entry& entry, Instant now);
  bool better_left_to_next(const Entry& entry, Instant now) const;
  void put_original_first();
  void bring_forward_next_report(const wire::Request& missed, Instant place);

  Queue waiting_;  // By when the vehicle's deadline began.
  absl::flat_hash_map<VehicleId, Queue::iterator> newest_;
  absl::flat_hash_map<std::pair<VehicleId, std::uint32_t>, Queue::iterator> originals_;  // By sequence.
  absl::flat_hash_map<VehicleId, Served> served_;
  Shedder shedder_;
};

}  // namespace harborline::host

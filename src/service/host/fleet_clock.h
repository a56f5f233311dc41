#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// The time of day on the reports' time line. It is the node's own, unless the vehicles prove that wrong, so a
// node with a wrong clock raises an alarm and goes on serving.
//
// A report's date alone proves nothing, since a slow network or a replay makes it look just as a fast clock
// does. But a report that echoes something which this node sent was made after that, and before it arrived.
// That bounds the difference between the two clocks on both sides, whatever has delayed it.
// Until the bounds have been narrow, the time is in doubt unless enough requests look prompt, few early, and
// few show a slow round trip, which would hide a clock that is slow by as much.
class FleetClock {
 public:
  // How far wrong a time of day may be, as far as round trips have shown.
  struct Margin {
    Duration slow{};
    Duration fast{};
  };

  // The node's reading, with the fleet's time of day.
  Now correct(Now node);
  // A vehicle dated `sent` a request that it made between the two instants. Only one that echoes something
  // has the first, and only one in good standing has a group here. It takes both to have a vote. Returns how
  // much younger than by the corrected time its report is best taken to be, which is nothing unless in doubt,
  // and less if this clock is known to be slow. With `waited_untold`, the vehicle may have held its echo for
  // long after the first instant.
  Duration observe(std::optional<GroupId> group, WallTime sent, std::optional<Instant> after, Instant arrived,
                   bool waited_untold = false);
  // The fleet's time as another leader has attested it, in a message that may echo this node's clock. A lane
  // with too few vehicles of its own goes by that.
  void hear_leader(WallTime sent, std::optional<Instant> after, Instant arrived, Margin margin);
  // Whether a leader's word that echoes nothing leaves a doubt, which a round trip would settle.
  bool needs_round_trip(WallTime sent, Instant arrived) const;
  // A confirmed clock has read this before now, so no report is taken to be younger than that allows.
  void note_past(WallTime date, Instant now) {
    least_offset_ = std::max(least_offset_, std::optional(offset_if(date, now)));
  }
  // The latest that is known to have come, by this clock if it is confirmed, or else by such a one.
  std::optional<WallTime> surely_past(Now now) const;
  // The corrected time's margin, if this lane's own vehicles have lately borne it out.
  std::optional<Margin> attested(Instant now) const;
  // Whether vehicles or another leader have borne it out, and not long ago.
  bool confirmed(Instant now) const;
  // Whether the corrected time may be wrong, so that no scene that it dates can be called fresh.
  bool is_unconfirmed(Instant now) const;
  // Whether a request shows the corrected time to be too far wrong for its vehicle, and may well be right.
  bool is_disputed_by(WallTime sent, std::optional<Instant> after, Instant arrived) const;

  // A number for a vehicle to echo, if its reports seem too old to be given a frame. It is never zero.
  std::uint32_t challenge(std::uint64_t random, Instant now);
  std::optional<Instant> challenged_at(std::uint32_t echo) const;

  // The fleet's time of day, less the node's.
  Duration offset() const { return offset_; }
  // Links may be full, so a bulletin's lateness says nothing of the clock.
  void excuse_late_bulletins() { ahead_of_leaders_since_.reset(); }

 private:
  // Of the offset.
  struct Bounds {
    Duration least{};
    Duration most{};

    bool allow(Duration offset, Duration slack) const {
      return offset + slack >= least && offset - slack <= most;
    }
    // The message would have been quick, with that offset.
    bool look_prompt(Duration offset) const;
    bool narrow() const;
  };

  // Of the leaders' times of day, and of the true one, which their margins allow for.
  struct Hearsay {
    Bounds said;
    Bounds truth;
  };

  Duration offset_if(WallTime date, Instant instant) const;
  Bounds bounds_of(WallTime sent, std::optional<Instant> after, Instant arrived) const;
  Margin margin_at(Instant now) const;
  bool trips_are_slow() const { return 4 * slow_requests_ > requests_; }
  // They leave no room for the corrected time to be far wrong.
  bool confirms(const Bounds& bounds) const;
  void move_to(Duration offset);
  void confirm(const Bounds& truth, Instant now);
  void bear_out(const Bounds& truth, Instant now);
  void decide(Instant now);
  void follow_vehicles(Instant now);
  void follow_leaders(const Hearsay& hearsay, Instant now);

  Duration offset_{};
  std::optional<Duration> least_offset_;
  // The node's time of day less its monotonic time, which a jump changes.
  std::optional<Duration> node_origin_;
  absl::flat_hash_map<GroupId, Bounds> votes_;  // One a group, so that sending more buys no more say.
  std::optional<Hearsay> leaders_;              // From the message of this window that was delayed least.
  std::optional<Instant> ahead_of_leaders_since_;
  Instant next_decision_;
  Instant last_verdict_{-1h};
  Instant last_borne_out_{-1h};  // By this lane's own vehicles.
  Instant last_confirmed_{-1h};  // By those, or by another leader.
  Margin margin_;                // As of then.
  int requests_ = 0;             // Of the latest window that had any.
  int prompt_requests_ = 0;
  int early_requests_ = 0;  // Dated after they arrived, which no delay explains.
  int slow_requests_ = 0;   // Their echoes show a slow round trip.
  Instant requests_until_;
  std::array<std::pair<std::uint32_t, Instant>, 8> challenges_{};  // The newest first.
};

}  // namespace harborline::host

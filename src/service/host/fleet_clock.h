#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "host/clock_poll.h"
#include "wire/keys.h"

namespace harborline::host {

// The time of day on the reports' time line. It is the node's own, unless the vehicles prove that wrong, so a
// node with a wrong clock raises an alarm and goes on serving.
//
// A report's date alone proves nothing, since a slow network or a replay makes it look just as a fast clock
// does. But a report that echoes something which this node sent was made after that, and before it arrived.
// That bounds the difference between the two clocks on both sides, whatever has delayed it.
// Until the bounds have been narrow, the time is in doubt unless enough requests look prompt, few early, and
// few show a slow round trip, which would hide a clock that is slow by as much.
//
// All that a gateway sends is stamped by one clock, which may be this very machine's. So gateways decide only
// where no vehicle or leader does, and their word is never passed on, nor held against a vehicle's.
//
// Nobody who is far from the node's own clock has a vote while the poll of its peers upholds that.
class FleetClock {
 public:
  // How far wrong a time of day may be, as far as round trips have shown.
  struct Margin {
    Duration slow{};
    Duration fast{};
  };

  // Whose clock stamped a request. Only a vehicle in good standing has a group here.
  struct Stamper {
    std::optional<GroupId> group;
    std::optional<wire::PublicKey> gateway;
    bool is_seconded = false;  // The vehicle's own date bears out its gateway's clock against this one.
    bool has_quorum = false;   // Its gateway says that three do, wherever they drive.
  };

  // The node's reading, with the fleet's time of day.
  Now correct(Now node);
  // A request was made between the two instants, and dated `sent`. Only one that echoes something has the
  // first, and only such a one has a vote. Returns how much younger than by the corrected time its report is
  // best taken to be, which is nothing unless in doubt, and less if this clock is known to be slow. With
  // `waited_untold`, the vehicle may have held its echo for long after the first instant.
  Duration observe(const Stamper& by, WallTime sent, std::optional<Instant> after, Instant arrived,
                   bool waited_untold = false);
  // The fleet's time as another leader has attested it, in a message that may echo this node's clock. A lane
  // with too few vehicles of its own goes by that.
  void hear_leader(WallTime sent, std::optional<Instant> after, Instant arrived, Margin margin);
  // What another lane's own clock read, and its vehicles say of that.
  void hear_peer(ClockPoll::Peer peer, WallTime sent, ClockPoll::Count count, Instant arrived);
  ClockPoll::Count own_count() const { return poll_.own_count(); }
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
  // Whether vehicles, gateways or another leader have borne it out, and not long ago.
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
    bool loose = false;  // The echo's wait is untold, so their width is no round trip's.

    bool allow(Duration offset, Duration slack) const {
      return offset + slack >= least && offset - slack <= most;
    }
    // The message would have been quick, with that offset.
    bool look_prompt(Duration offset) const;
    bool narrow() const;
    Duration guess() const;
  };

  // Of the leaders' times of day, and of the true one, which their margins allow for.
  struct Hearsay {
    Bounds said;
    Bounds truth;
  };

  template <class Voter>
  using Votes = absl::flat_hash_map<Voter, Bounds>;

  Duration offset_if(WallTime date, Instant instant) const;
  Bounds bounds_of(WallTime sent, std::optional<Instant> after, Instant arrived) const;
  void poll(const Stamper& by, const Bounds& bounds, Instant now);
  // Whether vehicles or another leader have confirmed it.
  bool is_firm(Instant now) const;
  Margin margin_at(Instant now) const;
  bool trips_are_slow() const { return 4 * slow_requests_ > requests_; }
  // They leave no room for the corrected time to be far wrong.
  bool confirms(const Bounds& bounds) const;
  // Whether they leave room for a guessed time to be harmfully slow, which nothing else has ruled out.
  bool may_be_far_behind(const Bounds& bounds) const;
  void move_to(Duration offset);
  void confirm(const Bounds& truth, Instant now);
  void bear_out(const Bounds& truth, Instant now);
  void decide(Instant now);
  // Returns whether the votes allow the time that it then has. It takes a quorum to leave this node's own.
  template <class Voter>
  bool follow(const Votes<Voter>& votes, bool is_quorum);
  void follow_vehicles(Instant now);
  void follow_gateways(Instant now);
  void follow_leaders(const Hearsay& hearsay, Instant now);

  Duration offset_{};
  bool is_guessed_ = false;  // It was taken from vehicles' bounds.
  std::optional<Duration> least_offset_;
  // The node's time of day less its monotonic time, which a jump changes.
  std::optional<Duration> node_origin_;
  ClockPoll poll_;
  Votes<GroupId> votes_;  // One a group, so that sending more buys no more say.
  Votes<wire::PublicKey> gateways_;
  absl::flat_hash_map<GroupId, bool>
      carried_;  // The groups behind those, and whether each seconds its gateway.
  bool gateway_has_quorum_ = false;
  std::optional<Hearsay> leaders_;  // From the message of this window that was delayed least.
  std::optional<Instant> ahead_of_leaders_since_;
  Instant next_decision_;
  Instant last_verdict_{-1h};
  Instant last_firm_verdict_{-1h};  // Of vehicles or a leader.
  Instant gateways_agreed_{-1h};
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

#pragma once

#include <deque>

#include "host/operator_messages.h"
#include "region/counters.h"

namespace harborline::host {

// The release that this program was built from.
std::string_view software_version();

// A peer that was heard this lately is taken to be within reach. Longer sends fewer greetings while an
// operator waits, and overlooks a cut for longer.
inline constexpr Duration kHeardJustNow = 250ms;

// What a lane remembers only so that it can tell an operator.
class Vitals {
 public:
  explicit Vitals(Instant started) : started_(started) {}

  void heard_from(NodeId peer, Instant now) {
    if (raw(peer) >= last_heard_.size()) last_heard_.resize(raw(peer) + 1);
    last_heard_[raw(peer)] = now;
  }
  void disk_failed(std::string_view cause) { disk_failure_ = cause; }
  // Takes the lane's running totals. Call it from the start, about once a second.
  void count(const region::Counters& counters, Instant now);

  Instant started() const { return started_; }
  Duration uptime(Instant now) const { return now - started_; }
  void describe(StatusReply& status, Instant now) const;

 private:
  struct Totals {
    Instant time;
    std::uint64_t reports = 0;
    std::uint64_t null_trust = 0;
  };

  Instant started_;
  std::deque<Totals> totals_;                                              // The last minute's, oldest first.
  std::deque<std::pair<Instant, region::DrivingByMake>> earlier_driving_;  // By the minute, for an hour.
  region::DrivingByMake driving_;
  std::vector<std::optional<Instant>> last_heard_;  // By node.
  std::string disk_failure_;
};

}  // namespace harborline::host

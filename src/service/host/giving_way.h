#pragma once

#include <map>

#include "host/lines.h"

namespace harborline::host {

// A leader that serves badly asks its members how they are placed, and gives way to one that is much better.
// Nothing moves while all are equally slow. A lane that has given way then leads nothing for a while, and for
// as long as its line stays as it was.
class GivingWay {
 public:
  // What is amiss in a region that is led here.
  struct Symptoms {
    bool slow_members = false;  // Too few keep up for a majority.
    bool late_scenes = false;
    bool all_late =
        false;  // In every region of this lane, and for several groups, so its radio may be at fault.
  };

  GivingWay(Context& context, Lines& lines) : context_(context), lines_(lines) {}

  // Call it each second for every seat. Returns the member that is to lead instead.
  std::optional<NodeId> review(const Route& seat, Symptoms symptoms, Instant now);
  bool is_resting(Instant now) const { return now < rests_until_; }

  // A leader has asked. The answer has what the last question found.
  void offer(const Route& seat, bool serves_in_time, Instant now, peer::Route& answer);
  void on_answer(NodeId from, const peer::Route& answer, Instant now);

 private:
  struct Offer {
    Duration trip{};
    bool serves_in_time = false;
    Instant heard;
  };
  struct Inquiry {
    std::map<NodeId, Offer> offers;
    int times_bettered = 0;  // In a row.
  };

  void ask_members(const Route& seat, bool wants_reach, Instant now);
  std::optional<NodeId> better_member(const Route& seat, Symptoms symptoms, Instant now);
  void rest(RegionId region, Duration trip, Instant now);

  Context& context_;
  Lines& lines_;
  std::map<RegionId, Inquiry> inquiries_;
  Instant rests_until_{-24h};
  Duration last_rest_{};
  RegionId given_up_ = kNoRegion;  // Last, and the round trip to its majority then.
  Duration trip_then_{};
};

}  // namespace harborline::host

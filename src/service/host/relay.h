#pragma once

#include <deque>
#include <map>

#include "host/door.h"

namespace harborline::host {

// Passes reports on to a leader that may be dead, and keeps them while an answer could still be fresh, so
// that the next leader answers them without waiting for their vehicles to ask again.
//
// A follower or a spare does so now and then. A front is a spare that does so for half of a crowd. It gets
// each frame once and keeps it, so a change of leader needs nothing from the vehicles.
class Relay {
 public:
  Relay(Context& context, replica::Registers& registers, Router& router, Door& door)
      : context_(context), registers_(registers), router_(router), door_(door) {}

  void pass_on(PendingReport report, Instant now);
  // Sends a front's batches and alarms, and returns when more will be due.
  Instant work(Instant now);
  void on_answers(const peer::Answers& answers, Instant now);
  // Removes and returns the region's reports that `leader` has not been sent.
  std::vector<PendingReport> take_unsent(RegionId region, NodeId leader, Instant now);
  void drop_old(Instant now);
  // A report was dropped in overload. If this node fronts for its region, the leader must mark its scenes.
  void note_shed(RegionId region);

  void on_recruit(NodeId leader, const peer::Recruit& recruit, Instant now);
  bool fronts_for(RegionId region, Instant now) const;
  // Those that it fronts for, and is not only in reserve for.
  std::vector<RegionId> crowds(Instant now) const;
  Instant last_used() const { return last_used_; }

 private:
  struct Kept {
    PendingReport report;
    std::optional<NodeId> leader;  // At the time.
    bool sent = false;
  };
  struct Answered {
    RegionId region{};
    Instant at;
  };
  struct Front {
    Instant heard;             // From its leader.
    bool both_manned = false;  // Each half has a front.
    bool in_reserve = false;
    Instant next_greeting;
    Instant alarmed;
    Instant forwarded;
    bool has_shed = false;  // And the leader has yet to be told.
    Instant told_of_shed{-1h};
    std::ptrdiff_t answers_awaited = 0;  // Until half of that batch is answered.
  };

  void pass_on_as_member(PendingReport report, const Route& seat, Instant now);
  void pass_on_as_front(PendingReport report, Instant now);
  Instant forward(RegionId region, Front& front, Instant now);
  Instant tell_of_shed(RegionId region, Front& front, Instant now);
  Instant watch_leader(RegionId region, Front& front, Instant now);
  bool is_member(RegionId region) const;
  void keep(Kept kept);
  void drop_oldest();
  // Whether so many copies have gone unanswered that the leader must be behind, or gone. It has their
  // originals, and more would only slow it.
  bool copies_pile_up(RegionId region) const;
  // When the oldest of the region's kept reports that is no copy arrived.
  std::optional<Instant> oldest_original(RegionId region, Instant now) const;
  void tell_followers(const Route& route, const peer::Message& message);

  Context& context_;
  replica::Registers& registers_;
  Router& router_;
  Door& door_;
  Instant last_used_;
  std::deque<Kept> kept_;
  std::deque<Answered> answered_;  // The kept reports that were, in the last round.
  std::map<RegionId, Front> fronts_;
};

}  // namespace harborline::host

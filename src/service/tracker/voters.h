// Each vehicle's current votes, and the rules on who counts as an independent witness.
#pragma once

#include <functional>

#include "model/records.h"
#include "tracker/tracks.h"

namespace harborline::tracker {

// What a sender's earlier lists say of how its sightings without velocities may be joined.
struct Trail {
  std::vector<Vec2> places;  // Of first sightings in its last report but one, that its last did not renew.
  float span_s = 0;          // Between those two reports.
  Instant ids_distrusted_until = kLongAgo;
};

struct Voter {
  Sender sender;
  std::optional<Stamp> stamp;
  std::optional<Stamp> weighed_by;  // The same for a recall, which outlasts its votes and is never shown.
  Vec2 standpoint;
  Alignment alignment;
  Instant measured = kLongAgo;  // The date of its last report.
  Instant instant = kLongAgo;   // What its votes describe.
  Instant heard;
  Instant overdue_from = kLongAgo;  // The two ends of the last wait for a report that was due.
  Instant overdue_until = kLongAgo;
  Instant overdue;  // No lease lets its votes keep their weight beyond this.
  Instant expires;  // Its votes then lose their weight.
  Instant fades =
      Instant::max();  // Its next report is then overdue, and fresher sightings place its objects.
  Instant stands_until = kLongAgo;  // Its next report may take until then, so its sightings still show.
  Trail trail;
  float lone_tracks = 0;          // A fading count of the tracks that it has taken up alone.
  int trust = 0;                  // Of the votes as they are counted. Zero if it is no witness.
  std::optional<Cause> withheld;  // Why its votes came with no stamp.
  bool displaced = false;
  bool judged_here = false;   // Its last report came here, and not as a neighbour's view.
  bool awaits_stamp = false;  // That view came in time, with a stamp that was not yet committed here.
  bool denied = false;        // Witnesses denied one of its sightings when its votes expired.
  bool counted = false;       // Its votes are in the tallies.
  bool grouped = false;       // Another voter here is of its group.
  std::vector<SeenVote> sightings;
  std::vector<Vote> misses;
  std::vector<Subject> subjects;  // Of both, side by side, for those who need no more.

  // Of one whose votes have no stamp now.
  Cause why_unweighed(Instant now) const;
};

// Whether a voter's expired votes may judge a report that was held up. If it is empty, nobody's may.
using Recall = std::function<bool(const Voter&)>;

class Voters {
 public:
  Voters(Tracks& tracks, RollCall& roll) : tracks_(tracks), roll_(roll) {}

  std::span<const Voter> all() const { return voters_; }
  Voter* find(VehicleId vehicle);
  // Valid until the next enter() or end_round().
  Voter& enter(const Sender& sender, Instant now);

  // Takes the voter's votes out of the tallies, which leaves each track as the others see it.
  void withdraw(Voter& voter);
  // Counts the voter's votes.
  void cast(Voter& voter);
  // Its standing votes take the new weight at once.
  void restamp(Voter& voter, const Stamp& stamp);

  // The track's own tally, or a copy without the vote of the voter's group if that has one. The voter's own
  // must be out. Valid until the next call.
  const Tally& others(const Voter& voter, Slot slot) {
    return voter.grouped ? without_group(voter, slot) : tracks_[slot].tally;
  }

  // The voter's current votes have no weight from this instant, if not before. Its sightings still show.
  void expire_by(Voter& voter, Instant latest);
  // Gives weight to votes that have none.
  void weigh(Voter& voter, const Stamp& stamp, Instant until);
  // Takes out the votes that are too old.
  void expire(Instant now);
  // The same before a vehicle's report, unless that was held up. Others' may have been too, so the votes that
  // expired while it was awaited are then counted, until the next expire().
  void prepare_for(VehicleId vehicle, const Recall& recall, Instant now);
  // Forgets the vehicles that have long been silent.
  void end_round(Instant now);
  // The tallies must be retimed alike.
  void retime(Duration later);
  // Forgets every vote without taking it out, for when the tracks are replaced.
  void clear();

 private:
  // A group has one voice on an object, in each ballot: that of the member whose vote holds the seat.
  struct Seat {
    Vote* vote = nullptr;
    int trust = 0;
    Instant instant;
    int lead = 0;     // In a count of the group's votes: those like this one, less the rest.
    int doubted = 0;  // The bits of its counts that the rest put in doubt.
  };
  using SeatKey = std::tuple<GroupId, Slot, std::uint16_t, Standing>;

  static SeatKey seat_of(const Voter& voter, const Vote& vote) {
    return {voter.sender.group, vote.slot, vote.generation, vote.standing};
  }
  const Tally& without_group(const Voter& voter, Slot slot);
  void take_seat(const Voter& voter, Vote& vote);
  void hear_the_groups();
  void recount(Voter& voter, auto change);
  void expire(Voter& voter, Instant now);
  void look_again_by(const Voter& voter, Instant latest);
  void lapse(Voter& voter);
  void await_next_report(const Voter& voter, Instant now);
  void join(Voter& voter);
  void leave(const Voter& voter);

  Tracks& tracks_;
  RollCall& roll_;
  std::vector<Voter> voters_;
  absl::flat_hash_map<VehicleId, std::uint32_t> index_;
  absl::flat_hash_map<GroupId, std::uint32_t> members_;
  absl::flat_hash_map<SeatKey, Seat> seats_;
  // The doubted counts of each seat that had no lead as the last round ended.
  absl::flat_hash_map<SeatKey, int> divided_;
  Tally without_group_;
  // By voter: nothing of its votes expires until then. A crowd has some that do before most reports.
  std::vector<Instant> due_;
  Instant earliest_due_ = Instant::max();
};

}  // namespace harborline::tracker

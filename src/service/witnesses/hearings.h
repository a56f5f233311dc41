#pragma once

#include "tracker/tracker.h"
#include "witnesses/roll.h"

namespace harborline::witnesses {

// A vehicle can deny an object only in a report that is judged after its region knows of the track. Until
// then, three quick witnesses could pass for a majority. So each new track has a hearing, which counts those
// that have yet to report. Only this writes the tracks' `yet_to_speak`.
class Hearings {
 public:
  // Both must outlive it.
  Hearings(tracker::Tracker& tracker, const Roll& roll) : tracker_(tracker), roll_(roll) {}

  void open(tracker::Slot slot, const tracker::Voter* lister, Instant now);
  // What a witness denied must wait for a report of its that can deny anything.
  void reopen(std::span<const tracker::Vote> votes, Instant now);
  // The neighbours know of no track before that instant, so their vehicles' misses must come again.
  void reopen_for_neighbours(Instant known_from, Instant now);
  void note_votes() { ++votes_since_count_; }
  void end_round(Instant now);
  void forget_tracks() { hearings_.clear(); }

 private:
  struct Hearing {
    std::uint16_t generation = 0;
    Instant opened;
    Instant heard_since;  // Its first lister has been, without a break. So the radio works there.
    // In this round's count: those that it awaits, and that have a vote on it all the same.
    int answered = 0;
    Vec2 place;  // Of its track, for that count.
  };
  // What a count needs of a witness.
  struct Listener {
    Instant knew_until;
    Instant overdue;
    Vec2 place;
  };
  struct Listeners;

  static bool awaits(const Hearing& hearing, const Listener& listener, Instant now);
  void count(Instant now);

  tracker::Tracker& tracker_;
  const Roll& roll_;
  absl::flat_hash_map<tracker::Slot, Hearing> hearings_;
  std::size_t votes_since_count_ = 0;
  Instant count_due_;
};

}  // namespace harborline::witnesses

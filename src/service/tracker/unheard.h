// What a judge has not heard of a sender's lists: changes in unjudged reports, and lost reports.
#pragma once

#include <span>

#include "tracker/tracks.h"

namespace harborline::tracker {

class Associator;
struct Voter;

// The objects that a sender began or ceased to list while nobody could judge it. Each is news
// until a judged report has been compared with two witnesses of it.
class Changes {
 public:
  struct Change : Subject {
    bool listed = false;
  };

  // Comes before the view's claims replace the voter's sightings.
  void note(const Voter& voter, const View& view, bool judged, const Associator& matches,
            const Tracks& tracks, Instant now);
  void add(Change change, Instant now);

  std::span<const Change> all() const { return changes_; }
  // None of the sender's reports here has been judged, so anything may have changed.
  bool unknown() const { return unknown_; }

 private:
  std::vector<Change> changes_;
  Instant until_ = kLongAgo;
  bool unknown_ = false;
};

// The objects that a thinned list was due to give again when a report did not come.
class LostListings {
 public:
  // Comes before the sightings that still stand are added to the view.
  void note(const Voter& voter, const View& view, const Associator& matches, const Tracks& tracks);
  // Excuses their absence until they are due once more. What is absent then has been dropped.
  void excuse(const View& view, Associator& matches, Changes& changes, Instant now);
  // Takes the gap between two of its reports. `note` does so too.
  void note_silence(Instant from, Instant to);
  // A report of that date refutes no track that began after this, since a silence may have swallowed its
  // listing. It is the end of time if there has been none.
  Instant denies_until(Instant date) const {
    return in_seconds(date - silent_to_) < kThinnedVehicleS ? silent_from_ : Instant::max();
  }

 private:
  struct Listing : Subject {
    Instant due;
    Duration period{};
    int lost = 0;
  };

  std::vector<Listing> listings_;
  Duration habitual_gap_ = kShortestInterval;  // A mean in which each gap weighs as much as it lasts.
  Duration usual_gap_ = kLongestInterval;
  Instant silent_from_ = kLongAgo;
  Instant silent_to_ = kLongAgo;
};

}  // namespace harborline::tracker

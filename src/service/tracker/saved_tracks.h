// The tracks that one leader hands to the next.
#pragma once

#include "base/bytes.h"
#include "tracker/associate.h"

namespace harborline::tracker {

void save_tracks(const Tracks& tracks, Instant now, Bytes& out);
// Fills an empty table, and carries the tracks on by `age`, which is a guess. False if malformed.
bool restore_tracks(ByteView saved, Duration age, Instant now, Tracks& tracks);
// A save that keeps only which ids have been used.
Bytes without_tracks(ByteView saved);

// Where no clock says for sure how long ago tracks were saved, the traffic does: it has all moved on by the
// same time. This finds the time that brings the most such tracks to the view's claims, and moves them
// all by it. It returns about how many claims bear that time out.
float date_restored_tracks(const View& view, Tracks& tracks, Instant now);

// For a claim in no gate: the unclaimed restored track on whose path it lies best, moved there, or kNoSlot.
// The claim may be misdated by `misdated_s`, since no witnesses are there to align it, and a track that needs
// dating by more. It may also be a believed one that was found before, unless two witnesses have seen it
// there. Its votes then place it.
Slot find_restored_track(const Claim& claim, Instant instant, float misdated_s, const Associator& matches,
                         Tracks& tracks);

// Where the believed tracks were when they were restored. A first report that is a lane out draws a track
// onto its neighbour, and the object's own sightings then find none.
class RestoredPlaces {
 public:
  void note(const Tracks& tracks, Instant now);
  void retime(Duration later) { noted_ += later; }
  // For a claim in no gate: an unclaimed track that should be there, and that no two witnesses see
  // elsewhere, or kNoSlot.
  Slot find(const Claim& claim, Instant instant, const Associator& matches, const Tracks& tracks) const;

 private:
  struct Place : Subject {
    Vec2 position, velocity;
  };

  std::vector<Place> places_;
  Instant noted_;
};

// Whether this is a believed track that has been lost for so long that a later leader
// might not find it from the same save.
bool was_hard_to_find(Slot slot, const Tracks& tracks, Instant now);

}  // namespace harborline::tracker

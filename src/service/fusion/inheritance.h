// Beliefs from the last leader whose objects have yet to be seen again.
#pragma once

#include <utility>

#include "fusion/tracks.h"

namespace harborline::fusion {

// Only the time of day says how far a saved track should be carried on, and it may be wrong. The object may
// also have turned meanwhile. So its sighting may start a new track, which then takes the old one's belief.
class Inheritance {
 public:
  Inheritance() = default;
  // Of tracks that have just been restored.
  explicit Inheritance(const Tracks& tracks);

  bool empty() const { return bequests_.empty(); }
  // Gives the sighting's track, if it has no evidence yet, the belief of an unseen one whose path leads
  // there. Unless its vehicle is `newly_heard`, a long-lost track's belief shows only from the next commit. A
  // crowd starts tracks all the time, and would keep its scenes degraded.
  void pass_to(Slot slot, const Claim& sighting, Instant measured, bool newly_heard, Tracks& tracks);

  // Whether a long-lost track's object has been found again, and no commit has that yet. The next leader
  // might not find it, so until then nobody may rely on its belief.
  bool unsaved() const { return open_ || proposed_; }
  bool wants_commit() const { return open_; }
  void prepare_commit() { proposed_ = std::exchange(open_, false); }
  void committed() { proposed_ = false; }

 private:
  struct Bequest {
    Slot slot = kNoSlot;
    ObjectId id{};
    Instant seen;
  };

  std::vector<Bequest> bequests_;
  bool open_ = false;
  bool proposed_ = false;
};

}  // namespace harborline::fusion

// Estimates a vehicle's errors of position, heading and clock against the other vehicles.
#pragma once

#include "tracker/associate.h"

namespace harborline::tracker {

class Aligner {
 public:
  Aligner(Tracks& tracks, Associator& associator) : tracks_(tracks), associator_(associator) {}

  // Matches the view and refines its alignment. With `searching`, that may be far out.
  void align(View& view, bool searching, Instant now);

 private:
  // The witnesses that see a track close to each of a view's claims.
  struct Support {
    int total = 0;
    int greatest = 0;   // For any one claim.
    int reporters = 0;  // The same total of all that list those tracks, with weight or without.
  };

  Support support_with(const Alignment& alignment, View& view);
  void choose_clock(View& view, Instant now);
  void time_by_own_body(View& view, Instant now);
  void refit(View& view, float tolerance_m) const;

  Tracks& tracks_;
  Associator& associator_;
  std::vector<Slot> near_;
};

}  // namespace harborline::tracker

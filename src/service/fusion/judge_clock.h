// How much time each judged report stands for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fusion/arrival.h"
#include "trust/dossier.h"

namespace harborline::fusion {

// Time is the node's. A sender's dates only even out its radio's jitter: over any number of reports, the time
// counted differs from the time that has passed by at most kDateSlack, whatever they say, but for the first
// report after a long stall.
class JudgeClock {
 public:
  // More evens out a worse radio, and lets a liar put off its catch by as much.
  static constexpr Duration kDateSlack = 200ms;
  // No report counts for a longer absence.
  static constexpr Duration kLongestAbsence = 5s;
  // Vehicles and objects move on through all of one. In this time they could be anywhere on the map.
  static constexpr Duration kLongestTravel = 1h;

  // The seconds since the vehicle's last judged report, here or elsewhere. Moves the dossier's times on.
  float count(const Arrival& arrival, trust::Dossier& dossier, Instant now);
  // The seconds for which objects have moved between that report and the one just counted, which proves to
  // describe `instant`.
  float travel(VehicleId vehicle, Instant instant);

  void forget(VehicleId vehicle) { marks_.erase(vehicle); }
  void forget_absent(Instant now);

 private:
  // Of a vehicle's last judged report.
  struct Mark {
    Instant counted_to;
    Instant measured;
    Instant described;  // After alignment.
  };

  static Mark mark_from(const trust::Dossier& dossier, const Arrival& arrival, Instant now);

  absl::flat_hash_map<VehicleId, Mark> marks_;
};

}  // namespace harborline::fusion

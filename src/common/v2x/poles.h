#pragma once

#include "model/report.h"

namespace harborline::v2x {

// Keeps one position for a roadside unit whose parts give several. Otherwise it would seem to leap whenever
// they change order, or one is late or lost. The position is that of its most south-westerly pole, so that
// gateways which first heard different poles agree.
class Poles {
 public:
  // For each part as it comes, with whether its list has positions that are apart.
  void note(const Report& part, bool is_scattered);
  // Has the list's objects count from that position. True if it had another, so that its shapes no longer
  // fit.
  bool bring_together(Report& list) const;

 private:
  bool applies_to(const Report& list) const;

  LatLon position_;
  WallTime given_at_;      // The last date of a part with that position.
  WallTime scattered_at_;  // And of a list with several.
};

}  // namespace harborline::v2x

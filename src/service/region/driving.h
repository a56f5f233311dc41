#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::region {

// How long one make's vehicles were judged, and how often one with no flag got one.
struct Driving {
  Duration judged{};
  std::uint64_t flagged = 0;
};

using DrivingByMake = std::map<MakeId, Driving>;

inline void add_to(DrivingByMake& sum, const DrivingByMake& more) {
  for (const auto& [make, driving] : more) {
    sum[make].judged += driving.judged;
    sum[make].flagged += driving.flagged;
  }
}

}  // namespace harborline::region

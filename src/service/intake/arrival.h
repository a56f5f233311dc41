#pragma once

#include "model/cause.h"
#include "model/report.h"

namespace harborline::intake {

// A report measured longer ago than this says little of the present, and is refused.
inline constexpr Duration kOldestReport = 500ms;

// A report that its region has accepted: well formed, and on the map.
struct Arrival {
  const Identity& sender;
  const Report& report;
  Vec2 position;                // report.position on the plane.
  Instant measured;             // report.measured on the region's monotonic time line, and never after `now`.
  bool age_is_guessed = false;  // `measured` rests on a clock that nothing had confirmed.
  // The next two matter only to a report that is judged.
  WallTime time_of_day = report.measured;   // The node's, at `now`.
  bool time_confirmed = false;              // Others have borne that out.
  std::optional<Cause> withheld{};          // Why its region gives it no weight, even if it fits.
  std::optional<std::uint32_t> sequence{};  // Its sender numbers its reports in turn. A recording does not.
};

}  // namespace harborline::intake

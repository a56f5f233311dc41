#pragma once

#include <deque>
#include <optional>

#include "model/report.h"

namespace harborline::v2x {

// A sender's speed and heading, worked out from its places. No CPM gives the first, and no SDSM either.
class Motion {
 public:
  // Fills in whichever of the two the report lacks, once its places tell.
  void complete(Report& report);
  // A heading from places lags in a turn, so the report keeps only the field that it covers either way.
  void allow_for_a_turn(Report& report) const;

 private:
  struct Fix {
    WallTime time;
    LatLon place;
  };

  void follow_heading(Vec2 velocity, LatLon place);

  std::deque<Fix> fixes_;  // In order of time.
  std::optional<float> heading_deg_;
  std::optional<float> course_deg_;  // Of its latest movement.
  bool is_guessed_ = false;          // The last report's heading.
  LatLon headed_at_;                 // Where it last had that.
};

}  // namespace harborline::v2x

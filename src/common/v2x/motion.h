#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "model/report.h"
#include "v2x/header_check.h"

namespace harborline::v2x {

// A sender's speed and heading, worked out from its places. No CPM gives the first, and no SDSM either.
class Motion {
 public:
  // Fills in whichever of the two the report lacks: from its packet's header as far as that is believed, or
  // else once its places tell.
  void complete(Report& report, const StatedMotion& header);
  const HeaderCheck& header() const { return header_; }
  // A heading from places lags in a turn, so the report keeps only the field that it covers either way.
  void allow_for_a_turn(Report& report) const;

 private:
  struct Fix {
    WallTime time;
    LatLon place;
    StatedMotion header;
  };

  std::optional<Vec2> measure(const Report& report, const StatedMotion& header);
  void note_scatter();
  bool is_steady(Vec2 velocity) const;
  void follow_heading(Vec2 velocity, float way_m, LatLon place);

  std::deque<Fix> fixes_;       // In order of time.
  std::vector<float> kinks_m_;  // How far each of its last fixes lay off the line between its neighbours.
  float sure_step_m_ = 0;       // Their scatter makes no step so long.
  HeaderCheck header_;
  std::optional<float> heading_deg_;
  std::optional<float> course_deg_;  // Of its latest movement.
  bool is_guessed_ = false;          // The last report's heading.
  LatLon headed_at_;                 // Where it last had that.
  float headed_over_m_ = 0;          // The step that showed it.
};

}  // namespace harborline::v2x

#pragma once

#include <optional>

#include "diagnosis/axes.h"
#include "diagnosis/clock.h"
#include "diagnosis/headings.h"
#include "model/report.h"

namespace harborline::diagnosis {

// Where a vehicle was at one report. Its velocity comes from its positions, as heading and speed may be
// wrong.
struct Fix {
  WallTime time;
  Vec2 position;
  Vec2 velocity;
  float north_deg = 0;  // True north on the plane.
};

struct Check {
  const char* name;
  Verdict verdict;
};

// Everything learnt of one vehicle, in bounded memory.
class Examination {
 public:
  // Returns true about twice a second, when it is worth comparing with its neighbours.
  bool add(const RecordedReport& recorded, Vec2 position, float north_deg);
  void compare_with(const Examination& neighbour);

  std::vector<Check> checks() const;

 private:
  // What has gathered since the last comparison.
  struct Stretch {
    Fix start;
    Vec2 seen_motion;  // Its own, as its objects' motion past it implies.
    float seen_s = 0;
  };

  void follow_objects(const Report& next);
  void close_stretch();
  Verdict speed() const;
  Verdict object_velocities() const;

  Fix fix_;
  Report latest_;
  float course_deg_ = 0;
  std::optional<Stretch> stretch_;

  HeadingCheck heading_;
  HeadingCheck object_headings_;
  AxesCheck axes_by_neighbours_;
  AxesCheck axes_by_motion_;
  ClockCheck clock_;
  Votes speed_ratios_;
  Votes seen_speed_ratios_;
};

}  // namespace harborline::diagnosis

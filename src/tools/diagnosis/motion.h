#pragma once

#include "diagnosis/axes.h"
#include "diagnosis/headings.h"
#include "diagnosis/sender.h"

namespace harborline::diagnosis {

// Checks a sender's reports against each other. It needs no neighbour.
class MotionCheck {
 public:
  // Takes the sender's latest report. About twice a second it renews the sender's velocity and course, and
  // returns true.
  bool add(Sender& sender);

  Verdict heading() const;
  Verdict speed() const;
  Verdict axes() const { return axes_.verdict(); }
  Verdict object_headings() const { return object_headings_.verdict(); }
  Verdict object_velocities() const;
  Verdict object_speeds() const;

 private:
  // What has gathered since the velocity was last renewed.
  struct Stretch {
    WallTime start;
    Vec2 position;
    Vec2 seen_motion;  // Its own, as its objects' motion past it implies.
    float seen_s = 0;
  };

  void test_ids(const Sender& sender);
  bool goes_by_id(const Detection& object) const;
  const Detection* same_object(const Detection& object, const Report& earlier) const;
  std::vector<std::optional<Vec2>> drifts_of(const Sender& sender) const;
  void follow_objects(const Report& before, const Report& next);
  void follow_heading(const Sender& sender);
  void time_objects(const Sender& sender);
  void close_stretch(Sender& sender);

  Stretch stretch_;
  HeadingCheck heading_;
  HeadingCheck object_headings_;
  AxesCheck axes_;
  Votes speed_ratios_{0.05F};
  Votes seen_speed_ratios_{0.05F};
  Votes object_speeds_{0.05F};  // The logarithm of a moving object's stated speed over that of its places.
  // Ids that lasted three reports, and those of them that no one object could have had.
  float lasting_ids_ = 0;
  float leaping_ids_ = 0;
  float headings_ = 0;
  float stray_headings_ = 0;  // Outside the circle, and not the number for unknown.
  // Changes of heading, and those that no vehicle could make: while moving, and at rest.
  std::array<float, 2> turns_{};
  std::array<float, 2> jumps_{};
  float without_heading_ =
      0;  // The share of recent reports with a narrow view and no heading to centre it on.
};

}  // namespace harborline::diagnosis

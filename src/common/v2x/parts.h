#pragma once

#include "model/report.h"

namespace harborline::v2x {

// For a list that may lack objects, or regions.
void deny_nothing(Report& list);

// Joins the unnumbered messages of one date. None says that another will follow. So a list that has fewer
// parts than its sender's have lately had waits a moment for the rest. If that does not come, and the list
// has shrunk or lacks its usual part with regions, a part may have been lost. It then shows its objects and
// denies none.
class Parts {
 public:
  // Longer joins parts that come further apart, and delays a list that has no more.
  static constexpr Duration kLongestWait = 30ms;
  // A list whose parts keep coming goes as it stands after this long. Shorter makes more reports of one list,
  // of which a node takes only so many a second.
  static constexpr Duration kLongestHold = 150ms;

  WallTime date() const { return date_; }
  // Whether it is of the latest date, and has an object that no earlier part had.
  bool is_continued_by(const Report& part, WallTime came) const;
  // True if the part has become a list to pass on, which may be the one before. One that adds to a list that
  // has already gone is dated 1 ms later, since a node takes one report of each date.
  bool join(Report& part, WallTime came, bool has_regions = false);
  bool is_waiting() const { return waiting_.has_value(); }
  // Call it kLongestWait after each part that leaves a list waiting. It gives that list as it stands, unless
  // a later part has renewed the wait.
  std::optional<Report> end_wait(WallTime part_came);

 private:
  std::optional<Report> stop_waiting();
  bool is_new(const Detection& object, WallTime came) const;
  bool reuses_an_id(const Report& part) const;
  bool may_lack_a_part(const Report& list, int parts) const;
  void conclude(Report& list, int parts);

  WallTime date_;
  WallTime first_came_;
  Vec2 velocity_;          // Its sender's.
  WallTime reused_id_at_;  // When it last gave one id to two objects of a date.
  std::vector<Detection> objects_;
  int parts_ = 0;
  int passed_on_ = 0;             // Of this date.
  bool has_bare_part_ = false;    // With regions, and no objects.
  int lists_with_bare_part_ = 0;  // In a row, before this one.
  std::optional<Report> waiting_;
  WallTime waiting_since_;
  WallTime last_came_;
  int split_parts_ = 1;  // The most that its lists have lately had.
  WallTime split_at_;
  int excuses_ = 0;                // Lists that may yet deny nothing. Only splitting a list earns them.
  std::size_t whole_objects_ = 0;  // Of the last list that was taken for whole.
  WallTime whole_at_;
  int excused_since_ = 0;
};

}  // namespace harborline::v2x

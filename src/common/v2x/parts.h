#pragma once

#include "model/report.h"

namespace harborline::v2x {

// Joins the unnumbered messages of one date. None says that another will follow. So a list that has fewer
// parts than its sender's have lately had waits a moment for the rest. If that does not come, and the list
// has shrunk, a part may have been lost. It then shows its objects and denies none.
class Parts {
 public:
  // Longer joins parts that come further apart, and delays a list that has no more.
  static constexpr Duration kLongestWait = 30ms;

  WallTime date() const { return date_; }
  // Whether it is of the latest date, and has an object that no earlier part had.
  bool is_continued_by(const Report& part) const;
  // True if the part has become a list to pass on, which may be the one before. One that adds to a list that
  // has already gone is dated 1 ms later, since a node takes one report of each date.
  bool join(Report& part);
  bool is_waiting() const { return waiting_.has_value(); }
  // The list that is waiting, as it stands.
  std::optional<Report> stop_waiting();

 private:
  bool is_new(const Detection& object) const;
  bool may_lack_a_part(const Report& list, int parts) const;
  void conclude(Report& list, int parts);

  WallTime date_;
  std::vector<Detection> objects_;
  int parts_ = 0;
  int passed_on_ = 0;  // Of this date.
  std::optional<Report> waiting_;
  int split_parts_ = 1;  // The most that its lists have lately had.
  WallTime split_at_;
  int excuses_ = 0;                // Lists that may yet deny nothing. Only splitting a list earns them.
  std::size_t whole_objects_ = 0;  // Of the last list that was taken for whole.
  WallTime whole_at_;
  int excused_since_ = 0;
};

}  // namespace harborline::v2x

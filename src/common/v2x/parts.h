#pragma once

#include "model/report.h"

namespace harborline::v2x {

// Joins the unnumbered messages of one date. None says that another will follow. So while a sender's lists
// have lately had more parts, one that has fewer objects than the last waits for the rest, or for the next
// date.
class Parts {
 public:
  WallTime date() const { return date_; }
  // Whether it is of the latest date, and has an object that no earlier part had.
  bool is_continued_by(const Report& part) const;
  // True if the part has become a list to pass on, which may be the one before. One that adds to a list that
  // has already gone is dated 1 ms later, since a node takes one report of each date.
  bool join(Report& part);

 private:
  bool is_new(const Detection& object) const;

  WallTime date_;
  std::vector<Detection> objects_;
  int parts_ = 0;
  int passed_on_ = 0;  // Of this date.
  std::optional<Report> waiting_;
  int most_parts_ = 1;
  WallTime most_parts_at_;
  std::size_t whole_objects_ = 0;  // Of the last list that was taken for whole.
  WallTime whole_at_;
};

}  // namespace harborline::v2x

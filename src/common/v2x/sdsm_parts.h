#pragma once

#include "model/report.h"

namespace harborline::v2x {

// Joins the SDSMs of one date. None says that another will follow, so it waits for as many as the last date
// had.
class SdsmParts {
 public:
  // Whether it is of the latest date, and has an object that no earlier part had.
  bool is_continued_by(const Report& part) const;
  // True if the part has become a list to pass on. One that adds to a list that has already gone is dated 1
  // ms later, since a node takes one report of each date.
  bool join(Report& part);

 private:
  bool is_new(const Detection& object) const;

  WallTime date_;
  std::vector<Detection> objects_;
  int parts_ = 0;
  int expected_ = 1;
};

}  // namespace harborline::v2x

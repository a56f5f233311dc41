#pragma once

#include "model/report.h"

namespace harborline::v2x {

// For a list that may lack objects, or regions.
void deny_nothing(Report& list);

// Whether sensors' shapes that count from one place would be harmfully wrong at the other.
bool are_apart(LatLon one, LatLon other);

// Joins the unnumbered messages of one date. None says that another will follow. So a list that has fewer
// parts than its sender's have lately had waits a moment for the rest. If that does not come, and the list
// has shrunk or lacks the regions that its sender gives apart, a part may have been lost. It then has
// `follows_loss`, however often that happens. Each part's offsets count from its own position, and the
// list's from its last part's.
class Parts {
 public:
  // Longer joins parts that come further apart, and delays a list that has no more.
  static constexpr Duration kLongestWait = 30ms;
  // A list whose parts keep coming goes as it stands after this long. Shorter makes more reports of one list,
  // of which a node takes only so many a second.
  static constexpr Duration kLongestHold = 150ms;

  WallTime date() const { return date_; }
  // Whether it is of the latest date, and has an object that no earlier part had.
  bool is_continued_by(const Report& part, WallTime came);
  // Whether its list would have parts whose positions are apart.
  bool is_scattered_with(const Report& part) const;
  // True if the part has become a list to pass on, which may be the one before. One that adds to a list that
  // has already gone is dated 1 ms later, since a node takes one report of each date.
  bool join(Report& part, WallTime came, bool has_regions = false);
  bool is_waiting() const { return waiting_.has_value(); }
  // Call it kLongestWait after each part that leaves a list waiting. It gives that list as it stands, unless
  // a later part has renewed the wait.
  std::optional<Report> end_wait(WallTime part_came);

 private:
  std::optional<Report> stop_waiting();
  bool is_given_again(const Detection& known, const Detection& object, WallTime came, float noise_m) const;
  std::vector<Detection> new_in(const Report& part, WallTime came);
  std::vector<Detection> objects_from(LatLon position) const;
  bool reuses_an_id(const Report& part) const;

  WallTime date_;
  WallTime first_came_;
  Vec2 velocity_;          // Its sender's.
  WallTime reused_id_at_;  // When it last gave one id to two objects of a date.
  WallTime relisted_at_;   // When it last gave most of a date's objects anew.
  std::vector<Detection> objects_;
  LatLon position_;  // That their offsets count from.
  bool is_scattered_ = false;
  int parts_ = 0;
  int passed_on_ = 0;                 // Of this date.
  bool has_regions_ = false;          // Likewise.
  bool has_bare_part_ = false;        // With regions, and no objects.
  bool had_bare_part_ = false;        // The list before.
  bool gives_regions_apart_ = false;  // Two of its lists in a row have had such a part.
  std::optional<Report> waiting_;
  WallTime waiting_since_;
  WallTime last_came_;
  int split_parts_ = 1;  // The most that its lists have lately had.
  WallTime split_at_;
  int whole_parts_ = 1;  // These two are of the last list that was taken for whole.
  std::size_t whole_objects_ = 0;
};

}  // namespace harborline::v2x

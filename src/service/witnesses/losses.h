#pragma once

#include <absl/container/flat_hash_map.h>

#include "tracker/track.h"

namespace harborline::witnesses {

// Scenes are marked truncated for this long after input was lost or held up. By then each vehicle in touch
// has been heard again, unless it is slow.
inline constexpr Duration kIncompleteFor = tracker::kShortestInterval + kDeadline;
// The same where the slowest vehicle takes so long to list all that it sees.
constexpr Duration incomplete_for(Duration slowest_listing) {
  return slowest_listing < kIncompleteFor ? kIncompleteFor : slowest_listing + kDeadline;
}

// What a region has lost of its input, and so which of its scenes may lack objects, and until when. A loss
// that is placed marks one segment's scenes. Any other marks them all.
class Losses {
 public:
  // How long the slowest of those that are heard takes to list all that it sees.
  void note_listing(Duration slowest) { listing_ = slowest; }
  // The same for the last leader.
  void inherit_listing(Duration slowest) { recalled_listing_ = slowest; }

  // The segment's scenes lack something.
  void place(SegmentId segment, Instant until);
  // What the last leader heard after its last commit is gone, and the vehicles have yet to find this one.
  void note_takeover(Instant now);
  // Another node may be answering some of them.
  void note_rival(Instant now);
  // Reports have been dropped in overload.
  void note_drop(Instant now);
  // The same, where the neighbours that it concerns are told apart. Returns until when it matters.
  Instant note_missed_turn(Instant now);
  // A neighbour may have lost the views that it was sent. Returns when it will have had them all again.
  Instant note_lost_views(Instant now);
  // Another engine of this region is told of its faults.
  void share(const Losses& chiefs) { latest_ = std::max(latest_, chiefs.latest_); }

  // Whether no report of the region's own vehicles is known to have been lost, that still matters.
  bool has_no_gap(Instant now) const { return now >= gap_until_; }
  // The same, and they have told this leader all that they see. One may have come since the last commit.
  bool is_whole(Instant now) const {
    return now >= std::max({gap_until_, turns_until_, relisted_by_, took_over_ + incomplete_for(listing_)});
  }
  bool is_placed_in(SegmentId segment, Instant now) const;
  bool just_took_over(Instant now) const { return now < took_over_ + kIncompleteFor; }
  bool is_any_since(Instant instant) const { return latest_ >= instant; }
  Duration slowest_listing(Instant now) const;

 private:
  Instant latest_ = tracker::kLongAgo;  // Loss of reports. Whose is not known.
  Instant took_over_ = tracker::kLongAgo;
  Instant gap_until_ = tracker::kLongAgo;
  Instant turns_until_ = tracker::kLongAgo;
  Instant relisted_by_ = tracker::kLongAgo;
  Duration listing_{};           // The slowest of those that are heard.
  Duration recalled_listing_{};  // The same before a fault. It holds until `relisted_by_`.
  absl::flat_hash_map<SegmentId, Instant> placed_;
};

}  // namespace harborline::witnesses

#pragma once

#include "intake/cadence.h"
#include "intake/thinning.h"

namespace harborline::intake {

// Which of a sender's reports may be missing: lost, dropped, heard by another leader, or short of a part. Its
// list is whole for an object once that has been due with no gap since. Unless the list is thinned,
// everything is due in each report.
class Gaps {
 public:
  // The dates that missing reports, or parts of one, may have had.
  struct Gap {
    Instant from = tracker::kLongAgo;
    Instant to = tracker::kLongAgo;
  };

  // Comes first for each view. `gap` is since the sender's last one here.
  void begin(const tracker::View& view, Duration gap);
  // The node has lost any number of the reports before that view.
  void note_break();
  // The view is the sender's own. Only numbers or a steady rate show that nothing is missing before it.
  void note_own(const tracker::View& view, Cadence::Wait wait);
  // The node may have dropped some.
  void note_drop() { after_drop_ = date_; }
  // The view is a neighbour's, whose holder has said whether it lacks listings.
  void note_foreign(bool lacks_listings);
  // Whether the dossier's list stands in for those that another leader heard.
  void inherit(bool is_whole) { inherited_ = is_whole; }
  void retime(Duration later);

  // These are of the latest view.
  bool thinned() const { return thinned_; }
  Instant date() const { return date_; }
  Duration gap() const { return gap_; }
  // Whether something may be missing from it, or just before it.
  bool has_a_gap() const { return after_gap_ == date_; }
  bool has_lately_had_one() const { return date_ - after_gap_ < kMemory; }
  Gap last_gap() const { return last_gap_; }
  // After which such an object is due again, and how long after that it may come.
  Duration period_of(ObjectClass kind, Vec2 velocity) const;
  Duration lateness() const { return thinned_ ? kLate : 0s; }
  bool is_whole() const { return !has_a_gap() && !is_recent(last_gap_.to); }
  bool is_whole_for(const sight::Figure& object) const;
  // Of the first of those that have come without a break.
  Instant first_date() const { return first_date_; }
  // Whether a sighting from that date may still stand.
  bool is_recent(Instant date) const { return thinned_ && date_ - date < kSightingStands; }
  bool follows_drop() const { return is_recent(after_drop_); }
  bool may_lack_listings() const { return is_recent(first_date_) || follows_drop(); }
  bool is_inherited() const { return inherited_ && !follows_drop(); }
  // Known losses, or a part that it has just begun to lack, may have had an object that it never listed here.
  bool keeps_losing_reports() const;
  Instant last_loss() const { return std::max(after_loss_, told_of_loss_); }
  // For how long known losses have left no stretch of its reports in which it must have listed everything.
  Duration broken_for() const { return is_recent(after_loss_) ? date_ - broken_since_ : 0s; }
  // No track that began after this is refuted, since a silence may have swallowed its listing.
  Instant denies_until() const { return is_recent(silent_to_) ? silent_from_ : Instant::max(); }
  // Its misses count as usual, but scenes refute nothing while they may be due to a lost listing.
  void spare_what_it_may_have_listed(const tracker::View& view, tracker::Tracks& tracks) const;

 private:
  void note_loss();
  // Whether some of it was lost too at each period before, as far back as that.
  bool recurs(Gap loss, Duration period, Duration span) const;

  bool thinned_ = false;
  bool inherited_ = false;
  Instant date_ = tracker::kLongAgo;
  Duration gap_{};
  Duration beat_ = tracker::kLongestInterval;  // The shortest gap that it has left.
  Gap last_gap_;
  std::vector<Gap> losses_;  // The latest gaps that its numbers have shown.
  Instant first_date_ = tracker::kLongAgo;
  Instant had_all_parts_ = tracker::kLongAgo;
  // The dates of the last views that came after each of these.
  Instant after_gap_ = tracker::kLongAgo;
  Instant after_drop_ = tracker::kLongAgo;
  Instant after_loss_ = tracker::kLongAgo;  // That its numbers showed.
  Instant after_losses_in_step_ = tracker::kLongAgo;
  Instant after_plea_ = tracker::kLongAgo;    // Its gateway's word that it lost some.
  Instant told_of_loss_ = tracker::kLongAgo;  // Its holder's word that it lacks listings.
  Instant broken_since_ = tracker::kLongAgo;
  Instant silent_from_ = tracker::kLongAgo;
  Instant silent_to_ = tracker::kLongAgo;
  // A mean in which each gap weighs as much as it lasts.
  Duration habitual_gap_ = tracker::kShortestInterval;
};

// After such a gap, nothing follows on from a sender's last list.
constexpr bool is_break(Duration gap) { return gap >= 2 * tracker::kLongestInterval; }

}  // namespace harborline::intake

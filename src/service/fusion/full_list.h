// What a report would say if its sender listed everything every time, and all its reports had been judged.
#pragma once

#include "tracker/tracker.h"
#include "trust/dossier.h"
#include "trust/look.h"

namespace harborline::fusion {

// For this long at most, a thinned list may leave out an object that it has given.
inline constexpr Duration kSightingStands = 1150ms;

// A thinned list gives an object only when ETSI's CPM rules demand it, so its last sighting stands until
// then. What it omits is unknown if a report that may have had it was lost, dropped or heard by another
// leader. And whether an object has just vanished from any list, the dossier knows when this region doesn't.
class FullList {
 public:
  // Comes first for each view. `gap` is since the sender's last one here.
  void begin(const tracker::View& view, Duration gap);
  // The node has lost any number of the reports before that view.
  void note_break();
  // The sender's numbers show that some of the reports before that view were lost on their way.
  void note_loss();
  // A report that came after a later one, as by a second gateway. What it lists stands as of its date.
  void note_overtaken(const tracker::View& view, const tracker::Tracks& tracks);
  // Adds the sightings that still stand, and excuses those that were due in a report that never came. With
  // `after_drop`, the node or a gateway may have dropped that.
  void complete(tracker::View& view, tracker::Tracker& tracker, bool after_drop);
  // Its holder has done that, but knows nothing of what it listed beyond that region's tracked area.
  void complete_foreign(tracker::View& view, tracker::Tracker& tracker);
  // The view is complete, and nobody will judge it.
  void note_unjudged(const tracker::Tracker& tracker);
  // Says in the looks what is unknown, and what was listed before. `after_break`, the judge here has not had
  // the report before this one.
  void explain(trust::Examination& examination, const tracker::View& view, const tracker::Tracks& tracks,
               trust::Dossier& dossier, bool after_break);
  // Writes the list down for whichever judge may lack this report.
  void record(const trust::Examination& examination, trust::LastList& list);
  // Its misses count as usual, but scenes refute nothing while they may be due to a lost listing.
  void spare_what_it_may_have_listed(const tracker::View& view, tracker::Tracks& tracks) const;
  // A view that casts no votes has these sightings, and no later report need list them for a while.
  static void keep_shown(const tracker::View& view, tracker::Tracks& tracks);

  // Whether the next view may be shifted as the last one needed. Its standing sightings would then be void,
  // and its omissions excused. So a thinned list must have needed that for as long as they stand.
  bool take_mending(bool needed);
  // Misses have gone on since that date. Unless the list has gone through all its objects with no gap since
  // then, they are unknown until it has, and it is unproven until they have ended.
  void doubt_misses_since(Instant date);
  // No run of misses is going on, so its gaps so far may show a habit.
  void note_habit();
  // Whether its gaps, from well before its misses began, are those of a sender that waits until an object is
  // due. It has sent no empty list, and no listing has been seen to be lost in one of them.
  bool pauses_by_habit() const { return pauses_by_habit_; }
  Instant last_loss() const { return std::max(after_loss_, told_of_loss_); }
  bool is_unproven() const { return unproven_; }
  bool denies_nothing() const { return (may_lack_listings() && !is_inherited()) || keeps_losing_reports(); }
  // Its losses may have taken more listings of one object in a row than are excused, so its misses are no
  // votes.
  bool keeps_losing_reports() const;
  std::span<const tracker::Subject> unknown() const { return unknown_; }
  // Of the tracks that were here by `heard`, its omissions answer those that were by this instant.
  Instant answers_until(Instant heard, bool is_foreign) const;
  void retime(Duration later);

 private:
  // An object that was due in a report that never came.
  struct Due : tracker::Subject {
    Instant next;
    Duration period{};
    int lost = 0;
  };

  struct Overtaken : tracker::Subject {
    tracker::Claim claim;
    Instant seen;
  };

  // The dates that lost reports may have had.
  struct Loss {
    Instant from, to;
  };

  // Whether a part of it was lost too at each of so many periods before.
  bool recurs(Loss loss, Duration period, int times) const;
  bool is_recent(Instant date) const { return thinned_ && date_ - date < kSightingStands; }
  bool may_lack_listings() const { return is_recent(first_date_) || is_recent(after_drop_); }
  // For how long no stretch of its reports has come unbroken, in which it must have listed everything.
  Duration broken_for() const { return is_recent(after_loss_) ? date_ - broken_since_ : 0s; }
  // The dossier's list stands in for those that another leader heard.
  bool is_inherited() const { return inherited_ && !is_recent(after_drop_); }
  // No track that began after this is refuted, since a silence may have swallowed its listing.
  Instant denies_until() const { return is_recent(silent_to_) ? silent_from_ : Instant::max(); }
  void add_overtaken(tracker::View& view, tracker::Tracker& tracker);
  void note_lost(const tracker::View& view, const tracker::Tracker& tracker);
  void mark_unknown(trust::Examination& examination, const tracker::Tracks& tracks,
                    std::span<const trust::Pair> pairs);

  bool thinned_ = false;
  bool voided_ = false;  // No sighting of the last view stands.
  Instant date_;         // These two are of the latest view.
  Duration gap_{};
  Duration astray_{};                       // For which its views have lately needed a shift.
  Instant first_date_ = tracker::kLongAgo;  // Of those that have come without a break.
  Instant after_drop_ =
      tracker::kLongAgo;                   // The date of the last that may follow one which the node dropped.
  Instant after_gap_ = tracker::kLongAgo;  // Of the last that came later than is usual.
  Instant after_loss_ = tracker::kLongAgo;    // Of the last that skipped a number.
  Instant told_of_loss_ = tracker::kLongAgo;  // Of the last whose holder said that it lacks listings.
  Instant showed_loss_ =
      tracker::kLongAgo;  // Of the last that was empty, or gave an object that was overdue.
  Instant broken_since_ = tracker::kLongAgo;
  Instant heard_whole_ = tracker::kLongAgo;
  Instant silent_from_ = tracker::kLongAgo;
  Instant silent_to_ = tracker::kLongAgo;
  Duration habitual_gap_ =
      tracker::kShortestInterval;  // A mean in which each gap weighs as much as it lasts.
  // The last that was no longer than usual. Lost reports may have been so near to those that came.
  Duration shortest_gap_ = tracker::kShortestInterval;
  Duration usual_gap_ = tracker::kLongestInterval;
  std::vector<Loss> losses_;
  Instant after_losses_in_step_ = tracker::kLongAgo;
  std::vector<Due> dues_;
  std::vector<Overtaken> overtaken_;       // Since the latest view.
  std::vector<tracker::Subject> dropped_;  // From the list, in reports that were lost or not judged.
  std::vector<tracker::Subject> unknown_;
  bool pauses_by_habit_ = false;
  bool unproven_ = false;
  bool inherited_ = false;
  float recall_s_ = 0;  // Left of the witnessed time in which reports are compared with the dossier's list.
};

}  // namespace harborline::fusion

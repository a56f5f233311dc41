// One sender, as a region knows it.
#pragma once

#include "fusion/arrival.h"
#include "fusion/full_list.h"

namespace harborline::fusion {

// What has lately kept a region from hearing or judging its senders.
struct Upsets {
  Instant dropped = tracker::kLongAgo;  // A report was, in overload or a stall. Whose is often not known.
  Instant round_ended = tracker::kLongAgo;
  Instant woke = tracker::kLongAgo;  // When a round last ended after a stall.

  void note_round(Instant now);
  bool stalled_within(Duration span, Instant now) const;
};

// A source owns its sender's clock, cadence, gaps and thinning. It says how much time each report stands for,
// and makes a full list of it, in which each object is listed, omitted or unknown.
//
// Time is the node's. A sender's dates only even out its radio's jitter: over any number of reports, the time
// counted differs from the time that has passed by at most 200 ms, whatever they say, but for the first
// report after a long stall.
//
// A report that is judged here goes through count(), take(), examine() and close(). Any other skips the first
// and the third.
class Source {
 public:
  // How long a report was on its way, if its sender's fast clock may hide that. Zero otherwise.
  static Duration hidden_delay(const trust::Dossier& dossier, WallTime date, WallTime now);

  // The seconds since the sender's last judged report, here or elsewhere. Moves the dossier's times on.
  float count(const Arrival& arrival, trust::Dossier& dossier, Instant now);
  // Of the report that it takes next.
  void note_sequence(std::optional<std::uint32_t> sequence);
  // Takes the view that was located last, from the sender itself. Says in it when the next is due, and adds
  // the sightings that still stand.
  void take(tracker::View& view, tracker::Tracker& tracker, const Upsets& upsets, Instant now,
            float elapsed_s = INFINITY);
  // The same for a view that another region has taken.
  void take_foreign(tracker::View& view, tracker::Tracker& tracker, Instant now);
  // Gives the judge the report's times, and says in its looks what is unknown and what has changed.
  void examine(trust::Examination& examination, const tracker::View& view, const tracker::Tracks& tracks,
               trust::Dossier& dossier, const Upsets& upsets, Instant now);
  // The view has become its sender's votes. With an examination, it was judged here.
  void close(const tracker::View& view, tracker::Tracks& tracks);
  void close(const tracker::View& view, tracker::Tracks& tracks, const trust::Examination& examination,
             trust::Dossier& dossier);

  // These three are of the view that it took last. Its votes answer the tracks that were here by this
  // instant.
  Instant knew_until() const;
  // Whether it may have listed anything, for all that is known here.
  bool denies_nothing() const { return list_.denies_nothing(); }
  Duration next_within() const { return next_within_; }
  Instant last_loss() const { return list_.last_loss(); }
  bool keeps_losing_reports() const { return list_.keeps_losing_reports(); }
  // The tracks that it may be listing, though it has no vote on them.
  std::span<const tracker::Subject> unknown() const { return list_.unknown(); }
  // How long it takes to list all that it sees. One that is overdue may be slower than it has yet shown.
  Duration slowest_listing(Instant now) const;
  // Its gateway keeps pleading loss, or gaps may explain its misses, so a hider could not be caught.
  bool is_excused_too_often() const;
  bool is_gone(Instant now) const;

  void note_overtaken(const tracker::View& view, const tracker::Tracks& tracks) {
    list_.note_overtaken(view, tracks);
  }
  bool take_mending(bool needed) { return list_.take_mending(needed); }
  // Its dossier is leaving, or starting afresh.
  void stop_counting() { counted_.reset(); }
  // Every report so far was made this much later than it was taken to be.
  void retime(Duration later);

 private:
  // Of its last judged report.
  struct Counted {
    Instant to;
    Instant measured;
    Instant described;  // After alignment.
  };
  struct Gap {
    Duration length{};
    Instant ended;
  };

  static Counted counted_by(const trust::Dossier& dossier, const Arrival& arrival, Instant now);
  void begin(const tracker::View& view, bool is_foreign, Instant now);
  void note_gap(Duration gap, Instant now);
  Duration longest_gap() const { return std::max(longest_[0].length, longest_[1].length); }
  // One outage does not make it longer.
  Duration longest_that_recurs() const { return std::min(longest_[0].length, longest_[1].length); }
  bool follows_on() const { return gap_ <= 2 * tracker::kLongestInterval; }

  std::optional<Counted> counted_;
  std::optional<std::uint32_t> sequence_;
  bool skipped_ = false;                  // The numbers before that one.
  Instant measured_ = tracker::kLongAgo;  // These three are of its latest report.
  Instant heard_ = tracker::kLongAgo;
  Duration gap_{};
  Duration last_gap_{};  // The one before. Zero if that was a break.
  // The two longest between its recent reports. Its rate may change from one report to the next.
  std::array<Gap, 2> longest_{};
  Duration interval_{};
  Duration next_within_{};
  Duration lists_within_{};
  Instant resumed_;  // Since then its reports have come, and been judged, without a break.
  Instant pleaded_ = tracker::kLongAgo;
  Instant owes_until_ = tracker::kLongAgo;
  Instant missing_since_ =
      tracker::kLongAgo;  // The start of a carried sender's latest suspect run of misses.
  bool is_foreign_ = false;
  bool was_unjudged_ = false;
  FullList list_;
};

}  // namespace harborline::fusion

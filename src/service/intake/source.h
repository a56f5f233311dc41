// One sender, as a region knows it.
#pragma once

#include "intake/cadence.h"
#include "intake/clock.h"
#include "intake/omissions.h"
#include "intake/overdue.h"
#include "intake/recall.h"
#include "sight/examination.h"

namespace harborline::intake {

// A source makes a dated list of each report, as if its sender listed everything every time. Each object is
// then one of three things:
//
// - Listed: the view has a claim on it, which may be an earlier sighting that still stands.
// - Unknown: a report or part that may have had it is missing. That may cost the sender its weight, and
//   never a flag.
// - Omitted: any other.
//
// A report that is judged here goes through count(), take(), examine() and close(). Any other skips the first
// and the third.
class Source {
 public:
  // They must outlive it.
  explicit Source(const Upsets& upsets) : upsets_(&upsets) {}

  // The seconds since the sender's last judged report, here or elsewhere.
  float count(const Arrival& arrival, const Past& past, Instant now) {
    return clock_.count(arrival, past, now);
  }
  // Takes the view that was located last, from the sender itself. Says in it when the next is due, and adds
  // the sightings that still stand.
  void take(const Arrival& arrival, tracker::View& view, tracker::Tracker& tracker, Instant now,
            float elapsed_s);
  // The same for one that nobody will judge.
  void take_unjudged(const Arrival& arrival, tracker::View& view, tracker::Tracker& tracker, Instant now);
  // The same for one that its holder has taken, which knows nothing of what it listed beyond that region's
  // tracked area.
  void take_foreign(tracker::View& view, tracker::Tracker& tracker, Instant now);
  // A view that came after a later one, and casts no votes.
  void take_overtaken(const tracker::View& view, const tracker::Tracks& tracks);
  // Gives the judge the report's times, and says in its looks what is unknown and what has changed.
  void examine(sight::Examination& examination, const tracker::View& view, const tracker::Tracks& tracks,
               const Past& past, Instant now);
  // Whether the next view may be shifted as this one needed.
  bool take_mending(bool needed) { return thinning_.take_mending(needed, gaps_.thinned(), gaps_.gap()); }
  // The view has become its sender's votes.
  void close(const tracker::View& view, tracker::Tracks& tracks);
  // It was judged here, and in its right place.
  void record(const sight::Examination& examination, LastList& list);

  // These are of the view that it took last.
  Omissions omissions() const;
  bool has_gaps() const { return gaps_.has_lately_had_one(); }
  // Keeps those of its misses that may count against others.
  void keep_known(std::vector<tracker::Miss>& misses) const;

  Duration slowest_listing(Instant now) const { return cadence_.slowest_listing(now); }
  bool is_gone(Instant now) const { return now - std::max(cadence_.heard(), clock_.counted_to()) > kMemory; }
  // Its dossier is leaving, or starting afresh.
  void stop_counting() { clock_.stop(); }
  // Every report so far was made this much later than it was taken to be.
  void retime(Duration later);

 private:
  void begin(const tracker::View& view, bool is_foreign, Instant now);
  void note_break();
  void mark_gaps(sight::Examination& examination, std::span<const Lack> lacks) const;
  void mark_unknown(sight::Examination& examination, const tracker::Tracks& tracks,
                    std::span<const Lack> lacks);
  bool denies_nothing() const {
    return (gaps_.may_lack_listings() && !gaps_.is_inherited()) || gaps_.keeps_losing_reports();
  }

  const Upsets* upsets_;
  Clock clock_;
  Cadence cadence_;
  Gaps gaps_;
  Thinning thinning_;
  Recall recall_;
  std::vector<tracker::Subject> unknown_;
  Overdue overdue_;
};

}  // namespace harborline::intake

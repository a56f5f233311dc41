#include "intake/source.h"

#include "base/contains.h"
#include "sight/parameters.h"

namespace harborline::intake {
namespace {

using sight::Before;
using sight::Listing;
using sight::Look;
using tracker::View;

// A run shows that the list had no sighting of its object that could still stand, unless it has only waited.
std::vector<const Look*> objects_of(std::span<const Lack> lacks, const sight::Examination& examination) {
  std::vector<const Look*> objects;
  for (const Lack& lack : lacks) {
    if (lack.length_s < kReportS / 2) continue;
    const Vec2 place = lack.position + lack.velocity * examination.moved_s;
    const auto apart_m = [&](const Look& look) { return norm(look.reference.position - place); };
    const auto look = std::ranges::min_element(examination.looks, {}, apart_m);
    if (look != examination.looks.end() && apart_m(*look) <= sight::kPairGateM) objects.push_back(&*look);
  }
  return objects;
}

}  // namespace

void Source::begin(const View& view, bool is_foreign, Instant now) {
  gaps_.begin(view, cadence_.begin(view, is_foreign, now));
  unknown_.clear();
  if (is_break(gaps_.gap())) note_break();
}

void Source::note_break() {
  gaps_.note_break();
  overdue_.note_break();
}

void Source::take(const Arrival& arrival, View& view, tracker::Tracker& tracker, Instant now,
                  float elapsed_s) {
  cadence_.note_sequence(arrival.sequence);
  begin(view, false, now);
  const Cadence::Wait wait = cadence_.pace(view, gaps_.last_loss(), *upsets_, now, elapsed_s);
  if (wait.is_stall) note_break();
  gaps_.note_own(view, wait);
  recall_.forget_those_listed(tracker);
  overdue_.note_gap(gaps_, tracker);
  if (view.sender.thinned) {
    const bool may_lack_one = wait.is_long && (wait.skips || !wait.is_numbered);
    if ((may_lack_one && upsets_->has_just_dropped(now)) || thinning_.is_void()) gaps_.note_drop();
    view.lacks_listings = gaps_.follows_drop() || gaps_.keeps_losing_reports();
    thinning_.complete(view, tracker);
  }
  overdue_.excuse(gaps_, tracker, recall_.dropped());
}

void Source::take_unjudged(const Arrival& arrival, View& view, tracker::Tracker& tracker, Instant now) {
  take(arrival, view, tracker, now, INFINITY);
  cadence_.note_unjudged();
  recall_.note_unjudged(tracker);
}

void Source::take_foreign(View& view, tracker::Tracker& tracker, Instant now) {
  begin(view, true, now);
  gaps_.note_foreign(view.lacks_listings);
  if (view.sender.thinned) add_standing_sightings(view, tracker);
}

void Source::take_overtaken(const View& view, const tracker::Tracks& tracks) {
  if (gaps_.thinned() && view.measured < gaps_.date()) thinning_.note_overtaken(view, tracks);
}

void Source::examine(sight::Examination& examination, const View& view, const tracker::Tracks& tracks,
                     const Past& past, Instant now) {
  examination.moved_s = clock_.move_on_to(view.instant());
  const bool after_break = cadence_.explain(examination, view, *upsets_, now);
  recall_.explain(examination, tracks, past, gaps_, after_break);
  if (!gaps_.is_whole()) mark_gaps(examination, past.lacks);
  if (!gaps_.thinned()) {
    examination.loses_parts = gaps_.has_lately_had_one();
    return;
  }
  forget_what_has_passed(examination, view);
  examination.broken_s = tracker::in_seconds(gaps_.broken_for());
  examination.relisted_s = {kRelistedPersonS, kRelistedPersonS, kRelistedS, kRelistedS};
  if (gaps_.may_lack_listings()) mark_unknown(examination, tracks, past.lacks);
}

// A thinned list that has once been whole without an object is known to omit it, until it gives it again.
void Source::mark_gaps(sight::Examination& examination, std::span<const Lack> lacks) const {
  const std::vector<const Look*> omitted = objects_of(lacks, examination);
  for (Look& look : examination.looks) {
    look.may_be_lost = look.listing == Listing::kNone
                           ? !gaps_.is_whole_for(look.reference) && !contains(omitted, &look)
                           : !lists(look) && overdue_.has(look.slot);
  }
}

void Source::keep_known(std::vector<tracker::Miss>& misses) const {
  if (gaps_.keeps_losing_reports()) misses.clear();
  std::erase_if(misses, [&](const tracker::Miss& miss) { return overdue_.has(miss.slot); });
}

// An object that the last leader knew of, and that the list then lacked, is still denied. But the sender may
// just have found it, so it doesn't answer for that.
void Source::mark_unknown(sight::Examination& examination, const tracker::Tracks& tracks,
                          std::span<const Lack> lacks) {
  const std::vector<const Look*> missed =
      objects_of(lacks.first(gaps_.follows_drop() ? 0 : lacks.size()), examination);
  for (Look& look : examination.looks) {
    if (look.listing != Listing::kNone || contains(missed, &look)) continue;
    look.may_stand = true;
    look.may_be_lost = false;
    const tracker::Slot slot = tracks.find(look.object);
    const bool was_listed = look.before == Before::kListed || look.before == Before::kPerhaps;
    if (gaps_.is_inherited() && tracks[slot].inherited && !was_listed) continue;
    look.listing = Listing::kExcused;
    if (gaps_.is_inherited()) unknown_.push_back({slot, tracks[slot].generation});
  }
}

void Source::close(const View& view, tracker::Tracks& tracks) {
  cadence_.close(view);
  gaps_.spare_what_it_may_have_listed(view, tracks);
}

void Source::record(const sight::Examination& examination, LastList& list) {
  recall_.record(examination, gaps_, list);
  list.is_whole = gaps_.thinned() && !denies_nothing();
}

Omissions Source::omissions() const {
  // A neighbour may have excused all that it omits after a silence.
  const Instant answered =
      std::min(cadence_.knew_until(), cadence_.is_foreign() ? gaps_.denies_until() : Instant::max());
  return {.unknown = unknown_,
          .deny_nothing = denies_nothing(),
          .answer_until =
              gaps_.may_lack_listings() || gaps_.keeps_losing_reports() ? tracker::kLongAgo : answered,
          .stand_for = cadence_.next_within(),
          .last_loss = gaps_.last_loss()};
}

void Source::retime(Duration later) {
  cadence_.retime(later);
  gaps_.retime(later);
}

}  // namespace harborline::intake

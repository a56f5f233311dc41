#include "fusion/full_list.h"

#include "base/contains.h"
#include "trust/last_list.h"
#include "trust/pose.h"

namespace harborline::fusion {
namespace {

using tracker::Claim;
using tracker::in_seconds;
using tracker::kLongestInterval;
using tracker::kMaxClaims;
using tracker::kShortestInterval;
using tracker::SeenVote;
using tracker::View;
using trust::Before;
using trust::Listing;
using trust::Look;

// ETSI's CPM rules demand a person again after the first, any other object after the second, and either once
// it has come so far. A sighting stands for the rest longer, which allows for an interval and some error.
constexpr float kRelistedPersonS = 0.5F;
constexpr float kRelistedS = 1;
constexpr float kRelistedAfterM = 4;
constexpr float kTravelErrorM = 1.5F;
// A sender's own tracker may carry an object on for this long.
constexpr float kCoastS = 0.5F;
// How far a listing may come before and after it is due.
constexpr Duration kEarly = 50ms;
constexpr Duration kLate = 150ms;
static_assert(kSightingStands == 1s + kLate);
// So many listings of one object in a row may be taken for lost with their reports. Each spares honest
// senders on a worse link, and gives a hider that withholds those reports one more period.
constexpr int kMostLostListings = 2;
// At which a standing object is listed. A sender may wait for the report after the one in which it is due.
constexpr std::array<Duration, 3> kPeriods{500ms, 1s, 1100ms};
constexpr Duration kApart = 60ms;  // The least between a lost report and one that came.
// Each report lets the usual gap grow by this part of itself, so that a rate that falls is no loss for long.
constexpr int kGapGrowth = 8;
constexpr Duration kHabitMemory = 5s;
// Gaps are a sender's habit once they have gone on for the first, with no sign of loss in the second. Less of
// either blames more whose radio loses several listings of one object in a row.
constexpr Duration kHabitAfter = 2s;
constexpr Duration kLossMemory = 20s;
// One vehicle may see an object for this long before the next does.
constexpr Duration kComingIntoView = 1s;
// After a break, so much of witnessed reports is compared with the dossier's list, unless the break was
// longer than the second.
constexpr float kRecallS = 0.25F;
constexpr float kLongestRecallS = 4;

// Its view is taken to be the same, after a break of up to a minute.
bool has_stood_still(const trust::Examination& examination, const trust::Dossier& dossier) {
  constexpr float kSameViewForS = 60;
  return dossier.bearings.position && examination.moved_s <= kSameViewForS &&
         norm(*dossier.bearings.position - examination.position) < trust::kCrowdM;
}

float relisted_s(const Claim& claim) {
  return claim.kind == ObjectClass::kPedestrian ? kRelistedPersonS : kRelistedS;
}

Duration period_of(const Claim& claim) {
  return from_seconds(kRelistedAfterM / std::max(norm(claim.velocity), kRelistedAfterM / relisted_s(claim)));
}

float stands_for_s(const Claim& claim) { return relisted_s(claim) + in_seconds(kLate); }

// Whether the track goes on, and the view that was located last has no claim on it.
bool is_omitted(tracker::Subject subject, const tracker::Tracker& tracker) {
  return tracker.tracks().holds(subject.slot, subject.generation) &&
         tracker.matches().claim_on(subject.slot) < 0;
}

// Whether the sender has just given the same object again, so far off that it went to another track.
bool is_superseded(const Claim& last, float step_s, std::span<const Claim> listed) {
  return last.senders_id && std::ranges::any_of(listed, [&](const Claim& claim) {
           return claim.senders_id == last.senders_id && claim.kind == last.kind &&
                  norm(claim.position - last.position - last.velocity * step_s) < trust::kFarthestMoveM;
         });
}

void add_standing_sightings(View& view, tracker::Tracker& tracker) {
  tracker::Associator& matches = tracker.matches();
  // It is below zero if a report that came again was dated a little earlier, or a clock's lead has grown.
  const float step_s = in_seconds(view.instant() - tracker.voter().instant);
  const std::size_t listed = view.claims.size();
  for (const SeenVote& vote : tracker.voter().sightings) {
    if (!is_omitted(vote, tracker) || vote.claim.own_body ||
        contains(view.misses, vote.slot, &tracker::Miss::slot))
      continue;
    const float age_s = vote.claim.age_s + step_s;
    if (age_s > stands_for_s(vote.claim) ||
        norm_squared(vote.claim.velocity * vote.claim.age_s) > square(kRelistedAfterM + kTravelErrorM) ||
        is_superseded(vote.claim, step_s, std::span(view.claims).first(listed)))
      continue;
    Claim& claim = view.claims.emplace_back(vote.claim);
    claim.object = {};
    claim.position += claim.velocity * step_s;
    claim.age_s = std::max(age_s, 0.01F);
  }
  // A view has no room for the farthest. They lose their votes, and stay in scenes until they are due.
  if (view.claims.size() > kMaxClaims) {
    std::ranges::nth_element(
        std::span(view.claims).subspan(listed), std::span(view.claims).subspan(kMaxClaims).begin(), {},
        [&](const Claim& claim) { return norm_squared(claim.position - view.standpoint); });
    for (const Claim& claim : std::span(view.claims).subspan(kMaxClaims))
      tracker.tracks()[claim.slot].show_for(stands_for_s(claim) - claim.age_s +
                                            in_seconds(tracker::kVoteGrace));
    view.claims.resize(kMaxClaims);
  }
  for (std::size_t index = listed; index < view.claims.size(); ++index) matches.assign(view, index);
}

// A sighting that has been carried on, out of its sender's range or field of view, does not show that the
// sender sees there.
void forget_what_has_passed(const trust::Examination& examination, const View& view) {
  const Report& report = examination.report;
  const float least_cosine = direction_of(std::min(report.fov_deg / 2 + trust::kFieldMarginDeg, 180.0F)).y;
  const auto is_outside = [&](Vec2 offset, float slack_m) {
    const float range_m = norm(offset);
    return range_m > report.range_m + slack_m ||
           dot(offset, examination.ahead) + slack_m < least_cosine * range_m;
  };
  for (const Claim& claim : view.claims) {
    const Vec2 offset = claim.position - examination.position;
    if (claim.age_s == 0 || !is_outside(offset, 0)) continue;
    const Vec2 passing = claim.velocity - trust::velocity_of(examination).value_or(Vec2{});
    if (is_outside(offset - passing * (claim.age_s + kCoastS), kTravelErrorM) &&
        is_outside(offset - passing * claim.age_s, kTravelErrorM))
      continue;
    for (Look& look : examination.looks.claimed()) {
      if (look.listing == Listing::kExcused && look.claim.position == claim.position) look.claim = {};
    }
  }
}

// A run shows that the list had no sighting of its object that could still stand, unless it has only waited.
const Look* object_of(const trust::Pair& pair, const trust::Examination& examination) {
  if (pair.length_s < kReportS / 2 || (pair.lie != trust::Lie::kHidden && pair.lie != trust::Lie::kMoved))
    return nullptr;
  const Vec2 place = pair.position + pair.velocity * examination.moved_s;
  const auto apart_m = [&](const Look& look) { return norm(look.reference.position - place); };
  const auto look = std::ranges::min_element(examination.looks, {}, apart_m);
  return look != examination.looks.end() && apart_m(*look) <= trust::kPairGateM ? &*look : nullptr;
}

}  // namespace

void FullList::begin(const View& view, Duration gap) {
  thinned_ = view.sender.thinned;
  date_ = view.measured;
  gap_ = gap;
  unknown_.clear();
  if (gap >= 2 * kLongestInterval) {
    note_break();
  } else if (thinned_ && gap > 0s) {
    // It may send nothing until an object is due, so long gaps may be its habit.
    if (2 * gap > 3 * habitual_gap_ || gap > kLongestInterval + kLate) {
      silent_from_ = date_ - gap - kComingIntoView;
      silent_to_ = date_;
    }
    habitual_gap_ += from_seconds(seconds(gap - habitual_gap_) * seconds(gap) / seconds(kHabitMemory));
  }
}

void FullList::note_break() {
  inherited_ = pauses_by_habit_ = false;
  first_date_ = date_;
  dues_.clear();
}

void FullList::note_loss() {
  if (const Instant last = date_ - gap_; last - after_loss_ >= kSightingStands) broken_since_ = last;
  after_loss_ = date_;
  std::erase_if(losses_,
                [&](Loss loss) { return date_ - loss.to > (kMostLostListings + 1) * kSightingStands; });
  const Loss loss = losses_.emplace_back(Loss{date_ - gap_ + kApart, date_ - kApart});
  if (std::ranges::any_of(kPeriods, [&](Duration period) { return recurs(loss, period, kMostLostListings); }))
    after_losses_in_step_ = date_;
}

bool FullList::recurs(Loss loss, Duration period, int times) const {
  return times == 0 || std::ranges::any_of(losses_, [&](Loss earlier) {
           const Loss both{std::max(loss.from - period, earlier.from),
                           std::min(loss.to - period, earlier.to)};
           return both.from < both.to && recurs(both, period, times - 1);
         });
}

bool FullList::keeps_losing_reports() const {
  return (thinned_ && told_of_loss_ == date_) ||
         (is_recent(after_losses_in_step_) &&
          in_seconds(broken_for()) > (kMostLostListings + 1) * kRelistedPersonS);
}

void FullList::note_lost(const View& view, const tracker::Tracker& tracker) {
  std::erase_if(dues_, [&](const Due& due) { return !is_omitted(due, tracker); });
  const Duration usual = std::exchange(
      usual_gap_,
      std::clamp(std::min(gap_, usual_gap_ + usual_gap_ / kGapGrowth), kShortestInterval, kLongestInterval));
  if (gap_ <= usual_gap_) shortest_gap_ = usual_gap_;
  if (2 * gap_ < 3 * usual || gap_ > 2 * kLongestInterval) return;

  after_gap_ = date_;
  const Instant last_date = view.measured - gap_;
  for (const SeenVote& last : tracker.voter().sightings) {
    if (!is_omitted(last, tracker) || contains(dues_, last.slot, &Due::slot)) continue;
    const Duration period = std::max(period_of(last.claim), usual);
    dues_.push_back({last, last_date - from_seconds(last.claim.age_s) + period, period});
  }
  const Instant first_lost = last_date + shortest_gap_;
  const Instant last_lost = std::max(view.measured - shortest_gap_, first_lost);
  for (Due& due : dues_) {
    if (due.lost == kMostLostListings || last_lost < due.next - kEarly || first_lost > due.next + kLate)
      continue;
    due.next = std::max(std::clamp(due.next + kEarly, first_lost, last_lost) + due.period, view.measured);
    ++due.lost;
  }
  std::erase_if(dues_, [](const Due& due) { return due.lost == 0; });
}

void FullList::note_overtaken(const View& view, const tracker::Tracks& tracks) {
  if (!thinned_ || view.measured >= date_) return;
  for (const Claim& claim : view.claims) {
    if (claim.slot != tracker::kNoSlot && !claim.own_body && overtaken_.size() < kMaxClaims)
      overtaken_.push_back({{claim.slot, tracks[claim.slot].generation}, claim, view.instant()});
  }
}

void FullList::add_overtaken(View& view, tracker::Tracker& tracker) {
  for (const Overtaken& late : std::exchange(overtaken_, {})) {
    const float age_s = in_seconds(view.instant() - late.seen);
    if (age_s <= 0 || age_s > stands_for_s(late.claim) || !is_omitted(late, tracker) ||
        view.claims.size() >= kMaxClaims)
      continue;
    Claim& claim = view.claims.emplace_back(late.claim);
    claim.object = {};
    claim.position += claim.velocity * age_s;
    // Only a fresh claim is judged, and one that nobody seconds must be.
    claim.age_s = tracker.tracks()[late.slot].tally.reporters > 1 ? age_s : 0;
    tracker.matches().assign(view, view.claims.size() - 1);
  }
}

void FullList::complete(View& view, tracker::Tracker& tracker, bool after_drop) {
  const auto is_back = [&](tracker::Subject one) {
    return tracker.tracks().holds(one.slot, one.generation) && !is_omitted(one, tracker);
  };
  if (thinned_ &&
      (std::ranges::all_of(view.claims, &Claim::own_body) || std::ranges::any_of(dues_, is_back))) {
    showed_loss_ = date_;
    pauses_by_habit_ = false;
  }
  std::erase_if(dropped_, [&](tracker::Subject one) { return !is_omitted(one, tracker); });
  if (!thinned_) return;
  if (after_drop || voided_) after_drop_ = date_;
  view.lacks_listings = is_recent(after_drop_) || keeps_losing_reports();
  note_lost(view, tracker);
  if (!is_recent(after_gap_) && !is_recent(first_date_)) heard_whole_ = date_;
  if (!std::exchange(voided_, false)) {
    add_overtaken(view, tracker);
    add_standing_sightings(view, tracker);
  }
  // What is absent when it is due once more has been dropped.
  std::erase_if(dues_, [&](const Due& due) {
    if (tracker.matches().claim_on(due.slot) >= 0) return false;
    if (view.measured <= due.next + kLate) {
      tracker.matches().excuse(due.slot);
      return false;
    }
    dropped_.push_back(due);
    return true;
  });
}

void FullList::doubt_misses_since(Instant date) {
  unproven_ = unproven_ && (date > tracker::kLongAgo || is_recent(after_drop_));
  if (date <= heard_whole_ || !is_recent(after_gap_)) return;
  unproven_ = true;
  after_drop_ = std::max(after_drop_, after_gap_);
}

void FullList::note_habit() {
  if (!dues_.empty() || !dropped_.empty()) return;
  pauses_by_habit_ =
      date_ - std::max(heard_whole_, first_date_) > kHabitAfter && date_ - showed_loss_ > kLossMemory;
}

bool FullList::take_mending(bool needed) {
  astray_ = std::max(astray_ + (needed ? gap_ : -gap_), {});
  voided_ = needed && (!thinned_ || astray_ > kSightingStands);
  if (voided_) astray_ = {};
  return voided_;
}

void FullList::complete_foreign(View& view, tracker::Tracker& tracker) {
  inherited_ = false;
  if (view.lacks_listings) told_of_loss_ = date_;
  if (thinned_) add_standing_sightings(view, tracker);
}

void FullList::note_unjudged(const tracker::Tracker& tracker) {
  for (const SeenVote& last : tracker.voter().sightings) {
    if (is_omitted(last, tracker) && dropped_.size() < kMaxClaims) dropped_.push_back(last);
  }
}

void FullList::explain(trust::Examination& examination, const View& view, const tracker::Tracks& tracks,
                       trust::Dossier& dossier, bool after_break) {
  trust::LastList& last = dossier.last_list;
  last.age_s += examination.moved_s;
  after_break |= thinned_ && first_date_ == date_;
  if (after_break && examination.elapsed_s < kLongestRecallS) {
    recall_s_ = kRecallS;
    inherited_ = last.is_whole && examination.elapsed_s < in_seconds(kSightingStands);
  } else if (after_break && has_stood_still(examination, dossier)) {
    // Only what is still in its place is found again.
    recall_s_ = kRecallS;
    last.age_s = 0;
  } else if (after_break) {
    for (Look& look : examination.looks) look.before = Before::kUnknown;
  }
  examination.recalled = recall_s_ > 0;
  if (examination.recalled) recall(last, examination.looks, examination.position);
  for (const auto [slot, generation] : dropped_) {
    const auto look = std::ranges::find(examination.looks, tracks[slot].id, &Look::object);
    if (look != examination.looks.end()) look->before = Before::kListed;
  }
  if (!thinned_) return;
  forget_what_has_passed(examination, view);
  examination.broken_s = in_seconds(broken_for());
  examination.relisted_s = {kRelistedPersonS, kRelistedPersonS, kRelistedS, kRelistedS};
  if (may_lack_listings()) mark_unknown(examination, tracks, dossier.pairs);
}

// An object that the last leader knew of, and that the list then lacked, is still denied. But the sender may
// just have found it, so it doesn't answer for that.
void FullList::mark_unknown(trust::Examination& examination, const tracker::Tracks& tracks,
                            std::span<const trust::Pair> pairs) {
  std::vector<const Look*> missed;
  if (!is_recent(after_drop_)) {
    for (const trust::Pair& pair : pairs) missed.push_back(object_of(pair, examination));
  }
  for (Look& look : examination.looks) {
    if (look.listing != Listing::kNone || contains(missed, &look)) continue;
    look.may_stand = true;
    const tracker::Slot slot = tracks.find(look.object);
    const bool was_listed = look.before == Before::kListed || look.before == Before::kPerhaps;
    if (is_inherited() && tracks[slot].inherited && !was_listed) continue;
    look.listing = Listing::kExcused;
    if (is_inherited()) unknown_.push_back({slot, tracks[slot].generation});
  }
}

void FullList::record(const trust::Examination& examination, trust::LastList& list) {
  const bool witnessed = std::ranges::any_of(examination.looks, [](const Look& look) {
    return look.listing != Listing::kNone && look.others.seen >= 2;
  });
  if (witnessed || !examination.resuming) dropped_.clear();
  // A thinned list's misses show only once they are due.
  if (witnessed && !may_lack_listings())
    recall_s_ = std::max(recall_s_ - std::min(examination.elapsed_s, kReportS), 0.0F);
  if (recall_s_ > 0) {
    extend(list, examination.looks);
  } else {
    rewrite(list, examination.looks);
  }
  list.is_whole = thinned_ && !denies_nothing();
}

Instant FullList::answers_until(Instant heard, bool is_foreign) const {
  if (may_lack_listings() || keeps_losing_reports()) return tracker::kLongAgo;
  // Its holder may have excused all that it omits after a silence.
  return is_foreign ? std::min(heard, denies_until()) : heard;
}

void FullList::spare_what_it_may_have_listed(const View& view, tracker::Tracks& tracks) const {
  if (denies_until() > view.measured) return;
  const auto vote_rounds =
      static_cast<std::uint8_t>((view.interval + tracker::kVoteGrace) / kShortestInterval + 2);
  for (const tracker::Miss& miss : view.misses) {
    tracker::Track& track = tracks[miss.slot];
    if (track.rounds * kShortestInterval < view.measured - denies_until())
      track.rounds_unrefutable = std::max(track.rounds_unrefutable, vote_rounds);
  }
}

void FullList::keep_shown(const View& view, tracker::Tracks& tracks) {
  if (!view.sender.thinned) return;
  for (const Claim& claim : view.claims) {
    if (claim.slot != tracker::kNoSlot && claim.age_s == 0)
      tracks[claim.slot].show_for(in_seconds(kSightingStands));
  }
}

void FullList::retime(Duration later) {
  for (Instant* date : {&date_, &first_date_, &after_drop_, &after_gap_, &after_loss_, &broken_since_,
                        &told_of_loss_, &after_losses_in_step_, &heard_whole_, &showed_loss_})
    *date += later;
  for (Loss& loss : losses_) loss = {loss.from + later, loss.to + later};
}

}  // namespace harborline::fusion

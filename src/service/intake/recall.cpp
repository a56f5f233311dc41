#include "intake/recall.h"

#include "intake/last_list.h"
#include "sight/parameters.h"

namespace harborline::intake {
namespace {

using sight::Before;
using sight::Look;

// After a break, so much of witnessed reports is compared with the dossier's list, unless the break was
// longer than the second.
constexpr float kRecallS = 0.25F;
constexpr float kLongestRecallS = 4;

// Its view is taken to be the same, after a break of up to a minute.
bool has_stood_still(const sight::Examination& examination, const Past& past) {
  constexpr float kSameViewForS = 60;
  return past.place && examination.moved_s <= kSameViewForS &&
         norm(*past.place - examination.position) < sight::kCrowdM;
}

}  // namespace

void Recall::forget_those_listed(const tracker::Tracker& tracker) {
  std::erase_if(dropped_, [&](tracker::Subject one) { return !is_omitted(one, tracker); });
}

void Recall::note_unjudged(const tracker::Tracker& tracker) {
  for (const tracker::SeenVote& last : tracker.voter().sightings) {
    if (is_omitted(last, tracker) && dropped_.size() < tracker::kMaxClaims) dropped_.push_back(last);
  }
}

void Recall::explain(sight::Examination& examination, const tracker::Tracks& tracks, const Past& past,
                     Gaps& gaps, bool after_break) {
  LastList& last = past.kept.last_list;
  last.age_s += examination.moved_s;
  after_break |= gaps.thinned() && gaps.first_date() == gaps.date();
  if (after_break && examination.elapsed_s < kLongestRecallS) {
    left_s_ = kRecallS;
    gaps.inherit(last.is_whole && examination.elapsed_s < tracker::in_seconds(kSightingStands));
  } else if (after_break && has_stood_still(examination, past)) {
    // Only what is still in its place is found again.
    left_s_ = kRecallS;
    last.age_s = 0;
  } else if (after_break) {
    for (Look& look : examination.looks) look.before = Before::kUnknown;
  }
  examination.recalled = left_s_ > 0;
  if (examination.recalled) recall(last, examination.looks, examination.position);
  for (const auto [slot, generation] : dropped_) {
    const auto look = std::ranges::find(examination.looks, tracks[slot].id, &Look::object);
    if (look != examination.looks.end()) look->before = Before::kListed;
  }
}

void Recall::record(const sight::Examination& examination, const Gaps& gaps, LastList& list) {
  const bool witnessed = std::ranges::any_of(examination.looks, [](const Look& look) {
    return look.listing != sight::Listing::kNone && look.others.seen >= 2;
  });
  if (witnessed || !examination.resuming) dropped_.clear();
  // A thinned list's misses show only once they are due.
  if (witnessed && !gaps.may_lack_listings())
    left_s_ = std::max(left_s_ - std::min(examination.elapsed_s, kReportS), 0.0F);
  if (left_s_ > 0) {
    extend(list, examination.looks);
  } else {
    rewrite(list, examination.looks);
  }
}

}  // namespace harborline::intake

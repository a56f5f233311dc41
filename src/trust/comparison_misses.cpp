// Objects in sight that a report leaves out, and what they teach the region.
#include "trust/comparison.h"

namespace harborline::trust {
namespace {

using fusion::Family;
using fusion::Glimpse;
using fusion::Slot;
using fusion::Stance;
using fusion::Track;

// A tracker takes this many reports to confirm an object that comes into view. More forgives a view that only
// opens now and then, and slows the catch of an object that was never reported.
constexpr int kConfirmationReports = 2;
// Misses that share a shadow count for this much, which still convicts a vehicle that hides both objects, in
// about four times as long.
constexpr float kSharedShadowClarity = 0.6F;
constexpr int kDisputedReports = 6;
constexpr int kLeastGrossMisses = 3;
constexpr float kShoulderToShoulderM = 2.2F;

// An object that as many go on missing in the open as see it may be an invention of colluders. Learning from
// it would turn the honest witnesses' misses into no votes at all.
bool long_disputed(const MissRun* run, const Glimpse& glimpse, const fusion::Ballot& others) {
  return run != nullptr && run->reports >= kDisputedReports && is_open(glimpse) &&
         others.missed + 1 >= others.seen;
}

// A sensor may reach less far than it claims, so far off it answers only as far as it is seen to reach.
bool surely_in_range(const Glimpse& glimpse) {
  return glimpse.in_proven_range || glimpse.band < (glimpse.family == Family::kLarge ? 3 : 2);
}

// A view that is misjudged stays so while nothing moves. So in a standing scene a smaller object must be in
// the open, and one that the vehicle never saw must be large as well.
bool blamed_if_seen_before(const Glimpse& glimpse, const MissRun& run) {
  return glimpse.family == Family::kLarge || run.swept || glimpse.exposure.roomy;
}

bool blamed_if_never_seen(const Glimpse& glimpse, const MissRun& run) {
  if (run.plain_reports <= kConfirmationReports) return false;
  return glimpse.family == Family::kLarge ? is_open(glimpse) || run.swept
                                          : is_open(glimpse) && run.swept && glimpse.band < 2;
}

}  // namespace

// A vehicle that misses most of what all the others see says nothing of the weather. If it taught the region,
// the grosser its lie, the sooner that would excuse it.
bool Comparison::blind_alone(const Matched& matched, const Fit& fit) const {
  const auto blamed = std::ranges::count_if(matched.glimpses, [&](const Glimpse& glimpse) {
    if (matched.matches.claim_on(glimpse.slot) >= 0) return false;
    const Track& track = tracks_[glimpse.slot];
    return track.tally.ballot.seen >= 2 && track.tally.ballot.missed == 0 &&
           conditions_.eyesight().worth(glimpse, true).clarity > 0 &&
           (!track.occupied(matched.now) || conditions_.connected_are_listed());
  });
  return blamed >= std::max(kLeastGrossMisses, fit.close);
}

// Among small objects this close, nobody can say which of them a vehicle missed or added.
int Comparison::neighbours_witnesses(const Matched& matched, Slot subject) const {
  matched.forecast.around(matched.forecast.offset(subject), kShoulderToShoulderM, nearby_);
  int most = 0;
  for (const Slot slot : nearby_) {
    if (slot != subject && is_small(fusion::family_of(tracks_[slot].apparent_kind())))
      most = std::max<int>(most, tracks_[slot].tally.ballot.seen);
  }
  return most;
}

// False if the object is a connected vehicle, and this fleet doesn't list those.
bool Comparison::should_list(const Matched& matched, const Glimpse& glimpse, bool missed) {
  if (!tracks_[glimpse.slot].occupied(matched.now)) return true;
  if (matched.sampled && is_open(glimpse)) conditions_.note_connected(missed);
  return conditions_.connected_are_listed();
}

void Comparison::learn_from_sighting(const Matched& matched, const Glimpse& glimpse) {
  if (!should_list(matched, glimpse, false) || !matched.teaches() ||
      voters_.others(matched.voter, glimpse.slot).ballot.seen < 2)
    return;
  conditions_.eyesight().note(glimpse, Outcome::kSeen);
  if (is_open(glimpse) && !is_small(glimpse.family)) conditions_.note_open_look();
}

// Lengthens the vehicle's run of misses of an object that others see, and works out what it is to blame for.
void Comparison::follow_miss(const Matched& matched, const Glimpse& glimpse, const MissWorth& worth,
                             Look& look) {
  const Vec2 offset = matched.forecast.offset(glimpse.slot);
  const Vec2 bearing = offset * (1 / norm(offset));
  const bool well_seen = look.others.seen >= 2;
  const bool counts =
      well_seen && matched.paced && !long_disputed(matched.miss_runs.find(look.track), glimpse, look.others);
  const bool shadowed = matched.miss_runs.shadow(look.track, bearing);
  const bool in_range = surely_in_range(glimpse);
  MissRun& run = matched.miss_runs.go_on(glimpse, look.track, matched.voter);
  run.reports += counts;
  run.open_reports += counts && look.open && in_range && !shadowed;
  run.plain_reports += worth.clear && well_seen;
  run.move_to(offset, worth.clarity > 0);
  if (counts && matched.teaches() && !(shadowed && worth.clear)) run.teach(glimpse, conditions_.eyesight());

  look.jumped =
      run.abrupt &&
      (!run.scarred || (worth.steady && (glimpse.family == Family::kLarge || glimpse.exposure.roomy)));
  if (worth.clarity == 0 || !in_range || !blamed_if_seen_before(glimpse, run) ||
      (is_small(glimpse.family) && neighbours_witnesses(matched, glimpse.slot) >= 2))
    return;
  look.clarity_after_jump = worth.clarity * (shadowed ? kSharedShadowClarity : 1);
  if (blamed_if_never_seen(glimpse, run)) look.clarity = look.clarity_after_jump;
}

void Comparison::look_at_glimpse(const Matched& matched, const Glimpse& glimpse, fusion::View& view,
                                 std::vector<Slot>& slots) {
  if (!should_list(matched, glimpse, true)) return;
  const Track& track = tracks_[glimpse.slot];
  const fusion::Ballot& others = voters_.others(matched.voter, glimpse.slot).ballot;
  const MissWorth worth = conditions_.eyesight().worth(glimpse, others.seen >= 2);
  Look look{.track = track.id,
            .slot = glimpse.slot,
            .finding = Finding::kMissed,
            .object = track.apparent_kind(),
            .band = glimpse.band,
            .open = is_open(glimpse),
            .steady = worth.steady,
            .clarity = 0,
            .miss_rate = worth.miss_rate,
            .position = matched.forecast.standpoint + matched.forecast.offset(glimpse.slot),
            .others = others};
  if (others.seen > 0) follow_miss(matched, glimpse, worth, look);
  plainly_missed_ += look.others.seen >= 2 && worth.clear;
  if (worth.surprise == 0 || slots.size() > matched.report.objects.size() + fusion::kMaxMisses) return;
  view.claims.push_back({.position = look.position,
                         .kind = track.kind,
                         .stance = worth.clear ? Stance::kMissed : Stance::kDoubted,
                         .strength = worth.surprise});
  slots.push_back(glimpse.slot);
  looks_.push_back(look);
}

}  // namespace harborline::trust

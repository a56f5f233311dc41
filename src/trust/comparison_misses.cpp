// Objects in sight that a report leaves out, and what they teach the region.
#include <utility>

#include "trust/comparison.h"

namespace harborline::trust {
namespace {

using fusion::Family;
using fusion::Slot;
using fusion::Stance;
using fusion::Track;

// A miss is blind from this far into its run, in reports.
constexpr int kBlindAfterMisses = 7;
constexpr int kMissesPastConviction = 32;
// A tracker takes this many reports to confirm an object that comes into view. More forgives a view that only
// opens now and then, and slows the catch of an object that was never reported.
constexpr int kConfirmationReports = 2;
// Two lasting misses within 14 degrees of each other share a shadow. They count for this much, which still
// convicts a vehicle that hides both, in about four times as long.
constexpr float kSharedShadowCosine = 0.97F;
constexpr int kLastingReports = 5;
constexpr float kSharedShadowClarity = 0.6F;
constexpr int kLeastGrossMisses = 3;
constexpr float kShoulderToShoulderM = 2.2F;

// An object that as many go on missing in the open as see it may be an invention of colluders. Learning from
// it would turn the honest witnesses' misses into no votes at all.
bool long_disputed(const MissRuns& runs, const Track& track, const fusion::Glimpse& glimpse,
                   const fusion::Ballot& others) {
  if (glimpse.sight > fusion::Sight::kMostly || others.missed + 1 < others.seen) return false;
  const auto run = std::ranges::find(runs, track.id, &MissRun::track);
  return run != runs.end() && run->reports + 1 >= kBlindAfterMisses;
}

MissRun& run_on(const Matched& matched, const Track& track, bool good_view) {
  const auto known = std::ranges::find(matched.miss_runs, track.id, &MissRun::track);
  if (known != matched.miss_runs.end()) return *known;
  const auto saw_it = [&](const fusion::Vote& vote) {
    return vote.object == track.id && affirms(vote.claim.stance);
  };
  return matched.miss_runs.emplace_back(
      MissRun{track.id, fusion::family_of(track.kind),
              good_view && std::ranges::any_of(matched.voter.votes, saw_it)});
}

// An object that a vehicle never saw may stand behind something that nobody knows of. That is least likely
// for a large one that mostly shows, and for a small one close by, which counts only in open view and after
// long.
bool needs_no_earlier_sighting(Family family, const fusion::Glimpse& glimpse) {
  return family == Family::kLarge ? glimpse.sight <= fusion::Sight::kHalf
                                  : is_small(family) && glimpse.band < 2;
}

// A sensor may reach less far than it claims, so far off it answers only as far as it is seen to reach.
bool surely_in_range(Family family, const fusion::Glimpse& glimpse) {
  return glimpse.in_proven_range || glimpse.band < (family == Family::kLarge ? 3 : 2);
}

// A blind sector, or something in the way that nobody reports, hides more than one object.
bool shares_shadow(const MissRuns& runs, const Track& track, Vec2 bearing) {
  return std::ranges::any_of(runs, [&](const MissRun& other) {
    return other.track != track.id && std::min(other.reports, other.plain_reports) >= kLastingReports &&
           dot(other.bearing, bearing) > kSharedShadowCosine;
  });
}

// A miss that is `explained` by range or a shared shadow is no fault of the kind of view.
void extend(MissRun& run, const fusion::Glimpse& glimpse, bool counts, bool explained) {
  run.goes_on = true;
  const bool faint = is_small(run.family) && glimpse.band + 1U == fusion::kBandCount;
  if (counts && ++run.reports >= kBlindAfterMisses && !faint && !explained) ++run.blind[raw(glimpse.sight)];
}

}  // namespace

// A vehicle that misses most of what all the others see says nothing of the weather. If it taught the region,
// the grosser its lie, the sooner that would excuse it.
bool Comparison::blind_alone(const Matched& matched, const Fit& fit) const {
  const auto blamed = std::ranges::count_if(matched.glimpses, [&](const fusion::Glimpse& glimpse) {
    if (matched.matches.claim_on(glimpse.slot) >= 0) return false;
    const Track& track = tracks_[glimpse.slot];
    return track.tally.ballot.seen >= 2 && track.tally.ballot.missed == 0 &&
           conditions_.miss_worth(fusion::family_of(track.kind), glimpse).clarity > 0 &&
           (!track.occupied(matched.now) || conditions_.connected_are_listed());
  });
  return blamed >= std::max(kLeastGrossMisses, fit.close);
}

// Among small objects this close, nobody can say which of them a vehicle missed.
bool Comparison::in_crowd(const Matched& matched, Slot subject) const {
  matched.forecast.around(matched.forecast.offset(subject), kShoulderToShoulderM, nearby_);
  return std::ranges::any_of(nearby_, [&](Slot slot) {
    return slot != subject && tracks_[slot].tally.ballot.seen >= 2 &&
           is_small(fusion::family_of(tracks_[slot].kind));
  });
}

void Comparison::look_at_glimpse(const Matched& matched, const fusion::Glimpse& glimpse, fusion::View& view,
                                 std::vector<Slot>& slots) {
  const Track& track = tracks_[glimpse.slot];
  const Family family = fusion::family_of(track.kind);
  const fusion::Ballot& others = voters_.others(matched.voter, glimpse.slot).ballot;
  const bool missed = matched.matches.claim_on(glimpse.slot) < 0;
  const bool connected = track.occupied(matched.now);
  if (connected && matched.sampled && glimpse.sight == fusion::Sight::kOpen)
    conditions_.note_connected(missed);
  if (connected && !conditions_.connected_are_listed()) return;
  const bool disputed = missed && long_disputed(matched.miss_runs, track, glimpse, others);
  const Vec2 offset = matched.forecast.offset(glimpse.slot);
  const Vec2 bearing = offset * (1 / norm(offset));
  const bool shadowed = missed && shares_shadow(matched.miss_runs, track, bearing);
  if (others.seen >= 2 && matched.teaches() && !disputed && !shadowed)
    conditions_.note_look(family, glimpse, missed);
  if (!missed) return;

  const MissWorth& worth = conditions_.miss_worth(family, glimpse);
  const bool in_range = surely_in_range(family, glimpse);
  bool abrupt = false;
  bool overdue = false;
  if (others.seen > 0) {
    MissRun& run =
        run_on(matched, track, worth.clarity > 0 || (worth.clear && glimpse.sight <= fusion::Sight::kOver));
    extend(run, glimpse, others.seen >= 2 && matched.paced && !disputed, shadowed || !in_range);
    run.bearing = bearing;
    run.plain_reports += worth.clear && others.seen >= 2;
    abrupt = run.abrupt;
    overdue = run.plain_reports > kConfirmationReports && needs_no_earlier_sighting(family, glimpse);
  }
  plainly_missed_ += others.seen >= 2 && worth.clear;
  if (worth.surprise == 0 || slots.size() > matched.report.objects.size() + fusion::kMaxMisses) return;
  const Vec2 position = matched.forecast.standpoint + offset;
  view.claims.push_back({.position = position,
                         .kind = track.kind,
                         .stance = worth.clear ? Stance::kMissed : Stance::kDoubted,
                         .strength = worth.surprise});
  slots.push_back(glimpse.slot);
  const bool crowded =
      worth.clarity > 0 && is_small(family) && others.seen >= 2 && in_crowd(matched, glimpse.slot);
  const float clarity = crowded || !in_range ? 0 : worth.clarity * (shadowed ? kSharedShadowClarity : 1);
  looks_.push_back({.track = track.id,
                    .slot = glimpse.slot,
                    .finding = Finding::kMissed,
                    .object = track.kind,
                    .band = glimpse.band,
                    .sight = glimpse.sight,
                    .clarity = overdue ? clarity : 0,
                    .jumped = abrupt,
                    .clarity_after_jump = clarity,
                    .miss_rate = worth.miss_rate,
                    .position = position,
                    .others = others});
}

void Comparison::settle_runs(const Matched& matched) {
  std::erase_if(matched.miss_runs, [&](MissRun& run) {
    const bool ended = !std::exchange(run.goes_on, false);
    if (run.reports >= kBlindAfterMisses && (ended || run.reports % kMissesPastConviction == 0)) {
      // A flag raised in a poor view may have been the view's fault, so that run teaches too, once.
      const bool flagged = matched.trust < kDownWeightedBelow;
      const std::size_t first = !flagged                               ? 0
                                : run.reports <= kMissesPastConviction ? raw(fusion::Sight::kBeside)
                                                                       : fusion::kSightCount;
      for (std::size_t sight = first; sight < fusion::kSightCount; ++sight) {
        conditions_.note_blindness(run.family, static_cast<fusion::Sight>(sight),
                                   static_cast<float>(run.blind[sight]) / kSampleEvery);
      }
      run.blind = {};
    }
    return ended;
  });
}

}  // namespace harborline::trust

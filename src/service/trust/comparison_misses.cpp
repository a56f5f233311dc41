// Objects in sight that a report leaves out, and what they teach the region.
#include "base/ramp.h"
#include "trust/comparison.h"

namespace harborline::trust {
namespace {

using fusion::Family;
using fusion::Glimpse;
using fusion::Slot;
using fusion::Stance;
using fusion::Track;

// What a view's quality loses for each metre of range, and where the object's size is a guess.
constexpr float kQualityPerM = 0.003F;
constexpr float kUnmeasuredLoss = 0.04F;
// And where the report bears out no other object, so that its sensor may be covered. Each one lessens that.
constexpr float kUnprovenSensorLoss = 0.5F;
// The most that a view is worth where the vehicle doesn't answer for the miss.
constexpr float kUnansweredQuality = 0.4F;
// Something unknown can go on hiding a person as the view changes, but seldom for longer than this.
constexpr float kSmallSweptAfterS = 3;
// A large object stands out if it is in the open, or in a steady view of this quality.
constexpr float kStandsOutQuality = 0.85F;
// An object is hard to see from these multiples of the model's miss rate. The prior keeps one lapse from
// saying so.
constexpr float kHardFrom = 1.25F;
constexpr float kFullyHard = 2.5F;
constexpr float kHardnessPriorVotes = 300;
constexpr int kDisputedReports = 6;
constexpr int kLeastGrossMisses = 3;
constexpr float kShoulderToShoulderM = 2.2F;

// An object that as many go on missing in the open as see it may be an invention of colluders. Learning from
// it would turn the honest witnesses' misses into no votes at all.
bool long_disputed(const MissRun* run, const Glimpse& glimpse, const fusion::Ballot& others) {
  return run != nullptr && run->reports >= kDisputedReports && is_open(glimpse) &&
         others.missed + 1 >= others.seen;
}

float hardness_of(fusion::RecentVotes votes, float usual_miss_rate) {
  return ramp(votes.missed / (votes.all + kHardnessPriorVotes), kHardFrom * usual_miss_rate,
              kFullyHard * usual_miss_rate);
}

// A sensor may reach less far than it claims, so far off it answers only as far as it is seen to reach.
bool surely_in_range(const Glimpse& glimpse) {
  return glimpse.in_proven_range || glimpse.band < (glimpse.family == Family::kLarge ? 3 : 2);
}

}  // namespace

// A vehicle that misses most of what all the others see says nothing of the weather. If it taught the region,
// the grosser its lie, the sooner that would excuse it.
bool Comparison::blind_alone(const Matched& matched, const Fit& fit) const {
  const auto blamed = std::ranges::count_if(matched.glimpses, [&](const Glimpse& glimpse) {
    if (matched.matches.claim_on(glimpse.slot) >= 0) return false;
    const Track& track = tracks_[glimpse.slot];
    return track.tally.ballot.seen >= 2 && track.tally.ballot.missed == 0 &&
           conditions_.eyesight().worth(glimpse, true).clarity == 1 &&
           (!track.occupied(matched.now) || conditions_.connected_are_listed());
  });
  return blamed >= std::max(kLeastGrossMisses, fit.close);
}

// Among small objects this close, nobody can say which of them a vehicle missed or added. This gives the most
// witnesses that any such neighbour has, if there is one.
std::optional<int> Comparison::neighbours_witnesses(const Matched& matched, Slot subject) const {
  matched.forecast.around(matched.forecast.offset(subject), kShoulderToShoulderM, nearby_);
  std::optional<int> most;
  for (const Slot slot : nearby_) {
    if (slot != subject && is_small(fusion::family_of(tracks_[slot].apparent_kind())) &&
        tracks_[slot].rounds > 1)
      most = std::max<int>(most.value_or(0), tracks_[slot].tally.ballot.seen);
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
  if (is_open(glimpse) && surely_in_range(glimpse)) conditions_.note_open_look(glimpse.family);
}

// Lengthens the vehicle's run of misses of an object that others see, and works out what it is to blame for.
void Comparison::follow_miss(const Matched& matched, const Glimpse& glimpse, const MissWorth& worth,
                             const Fit& fit, Look& look) {
  const Vec2 offset = matched.forecast.offset(glimpse.slot);
  const bool well_seen = look.others.seen >= 2;
  const bool counts =
      well_seen && matched.paced && !long_disputed(matched.miss_runs.find(look.track), glimpse, look.others);
  const bool shadowed = matched.miss_runs.shadow(look.track, offset);
  const bool in_range = surely_in_range(glimpse);
  MissRun& run = matched.miss_runs.go_on(glimpse, look.track, look.position, matched.voter, matched.pairs,
                                         matched.unjudged_s);
  if (run.age_s == 0)
    run.hardness = hardness_of(tracks_.recent_votes(glimpse.slot), model_.of(glimpse.family).miss_rate[0]);
  run.reports += counts;
  run.open_reports += counts && look.open && in_range && !shadowed;
  run.plain_reports += worth.clear && well_seen;
  if (run.age_s == 0 && worth.steady && (glimpse.family == Family::kLarge || glimpse.exposure.roomy))
    run.scarred = false;

  const bool large = glimpse.family == Family::kLarge;
  const bool in_crowd =
      is_small(glimpse.family) && worth.pace > 0 && neighbours_witnesses(matched, glimpse.slot);
  const bool answers = in_range && !in_crowd && !matched.hemmed_in;
  const float quality = worth.quality - kQualityPerM * norm(offset) -
                        (tracks_[glimpse.slot].measured ? 0 : kUnmeasuredLoss) -
                        kUnprovenSensorLoss / static_cast<float>(1 + fit.close * fit.close);
  run.lengthen({.step_s = matched.step_s,
                .offset = offset,
                .pace = in_range ? worth.pace : 0,
                .quality = answers ? quality : std::min(quality, kUnansweredQuality),
                .limit_s = model_.of(glimpse.family).miss_limit_s[0],
                .witnessed = well_seen,
                .shadowed = shadowed,
                .can_be_swept = large || (glimpse.band < 2 &&
                                          (glimpse.family == Family::kCar || run.age_s > kSmallSweptAfterS)),
                .stands_out = large && (look.open || (worth.steady && quality > kStandsOutQuality))});
  if (counts && matched.teaches() && !(shadowed && worth.clear)) run.teach(glimpse, conditions_.eyesight());

  look.jumped = run.abrupt && !run.scarred;
  look.clarity = answers ? worth.clarity : 0;
  look.plain = run.is_plain();
  look.hardness = run.hardness;
  look.lasted_s = run.lasted_s;
  look.sureness = worth.pace > 0 ? run.sureness() : 0;
}

void Comparison::look_at_glimpse(const Matched& matched, const Glimpse& glimpse, const Fit& fit,
                                 fusion::View& view, std::vector<Slot>& slots) {
  if (!should_list(matched, glimpse, true)) return;
  const Track& track = tracks_[glimpse.slot];
  const fusion::Tally& tally = voters_.others(matched.voter, glimpse.slot);
  const fusion::Ballot& others = tally.ballot;
  const bool agreed = others.seen >= 2 && (glimpse.family != Family::kLarge || tally.size_is_agreed());
  const MissWorth worth = conditions_.eyesight().worth(glimpse, agreed);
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
  if (others.seen > 0) follow_miss(matched, glimpse, worth, fit, look);
  plainly_missed_ += look.others.seen >= 2 && worth.clear;
  if (worth.surprise > 0 || look.sureness > 0) looks_.push_back(look);
  if (worth.surprise == 0 || slots.size() > matched.report.objects.size() + fusion::kMaxMisses) return;
  view.claims.push_back({.position = look.position,
                         .kind = track.kind,
                         .stance = worth.clear ? Stance::kMissed : Stance::kDoubted,
                         .strength = worth.surprise});
  slots.push_back(glimpse.slot);
}

}  // namespace harborline::trust

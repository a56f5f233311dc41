#include "trust/miss_runs.h"

#include <utility>

#include "base/contains.h"
#include "base/ramp.h"
#include "trust/docket.h"

namespace harborline::trust {
namespace {

// A tracker takes this long to confirm an object that comes into view.
constexpr float kConfirmationS = 0.2F;
// The share of its time in a poor view that a run loses. More keeps a view that opens now and then from
// adding up, and slows the catch of a liar in broken view.
constexpr float kPoorViewLoss = 0.6F;
// The share of its time that counts while another long miss on its bearing may share a shadow with it.
constexpr float kShadowedPace = 0.6F;
// A run that isn't sure stops this far short of its limit, so that no one look convicts.
constexpr float kLastStretchS = 0.2F;
// A view's quality is smoothed over this time, and its best fades at this rate.
constexpr float kSmoothingS = 0.28F;
constexpr float kBestFadePerS = 0.1F;
// A run is plain while its mean quality over this time is so high.
constexpr float kUsualOverS = 2;
constexpr float kPlainQuality = 0.85F;
// A vehicle that has just seen an object has shown that the view works. That proof is this many times what
// the run's first moments have over the second quality. It fades by a share a second, and more in a poor
// view.
constexpr float kOnsetS = 0.35F;
constexpr float kOnsetGain = 1.1F;
constexpr float kOnsetQuality = 0.4F;
constexpr float kProofFadePerS = 0.1F;
constexpr float kPoorViewFadePerS = 0.5F;
// A misjudged view stays so while nothing moves. So other proof is earned, in views above this quality, each
// time that the object has moved by this share of its range, or this far, and each second that it stands out.
constexpr float kProvingQuality = 0.65F;
constexpr float kSweptShare = 0.05F;
constexpr float kSweptM = 1.2F;
constexpr float kProofPerSweep = 0.5F;
constexpr float kProofPerOpenS = 1.2F;
constexpr float kMostProof = 0.6F;
// The best quality and the proof that together begin to count, and that convict. Less catches more liars in
// broken view, and flags more honest vehicles.
constexpr float kUnsure = 1.05F;
constexpr float kSure = 1.25F;

// A pair's run is taken up if it has paused for no longer than this, by an object this near its place.
constexpr float kLongestBreakS = 0.8F;
constexpr float kSameObjectM = 3;
// A pair keeps only whether its run was sure. Short of that, a new leader credits the run with this much
// proof.
constexpr float kProofPerInheritedS = 0.25F;

// A run is blind from this far in: if it began abruptly, and if the object had only just come into view.
constexpr int kBlindAfterReports = 7;
constexpr int kUnconfirmedReports = 4;
// A run that is blamed may be a lie, so it teaches only once it has ended or outlasted a conviction.
// Else a liar's own lie would excuse it.
constexpr int kReportsPastConviction = 40;
// Two lasting misses within 14 degrees of each other share a shadow.
constexpr float kSharedShadowCosine = 0.97F;
constexpr int kLastingReports = 5;
// An abrupt run this long marks the view of its object as poor, for this long.
constexpr int kScarringReports = 5;
constexpr int kScarLastsReports = 150;
// A run outlives so many reports without its object in sight, so that a passing bus ends none. Those past the
// second count as a poor view.
constexpr int kMostAbsences = 15;
constexpr int kFreeAbsences = 2;

void pass_on_lessons(MissRun& run, Eyesight& eyesight) {
  for (const fusion::Glimpse& lesson : run.lessons)
    eyesight.note(lesson, run.blind() ? Outcome::kBlind : Outcome::kMissed);
  run.lessons.clear();
}

// Another leader or holder began the run, or it was on another track of the same object.
void take_up(std::span<const Pair> pairs, float unjudged_s, Vec2 place, MissRun& run) {
  const auto pair = std::ranges::find_if(pairs, [&](const Pair& candidate) {
    const Vec2 velocity = candidate.velocity.value();
    const float outage_s = unjudged_s + std::max(candidate.adrift_s - candidate.quiet_s, 0.0F);
    return candidate.kind == FlagKind::kHidden && candidate.run_s > 0 && candidate.quiet_s < kLongestBreakS &&
           candidate.track != run.track && fusion::family_of(candidate.object) == run.family &&
           norm(candidate.position + velocity * unjudged_s - place) <
               kSameObjectM + norm(velocity) * kOnsetS + drift_m(candidate.object, outage_s);
  });
  if (pair == pairs.end()) return;
  run.taken_up = true;
  run.lasted_s = pair->run_s + pair->quiet_s;
  // What it would have taught the region went with the last leader.
  if (pair->inherited && pair->proven)
    run.reports = run.open_reports = static_cast<std::uint16_t>(pair->run_s / kReportS);
  const float earned = pair->inherited ? kProofPerInheritedS * run.lasted_s : 0;
  run.proof = pair->proven ? kMostProof : std::min(earned, kMostProof);
}

}  // namespace

void MissRun::lengthen(const Miss& miss) {
  follow_quality(miss);
  earn_proof(miss);
  const float step_s = age_s == 0 ? std::max(miss.step_s, kFirstLookS) : miss.step_s;
  age_s += miss.step_s;
  const float pace = (abrupt || miss.witnessed ? miss.pace : 0) * (miss.shadowed ? kShadowedPace : 1);
  const float gain = pace - kPoorViewLoss * (1 - miss.pace);
  const float most_s = sureness() == 1 && miss.witnessed ? INFINITY : miss.limit_s - kLastStretchS;
  lasted_s = std::max(std::min(lasted_s + gain * step_s, most_s), abrupt ? 0 : -kConfirmationS);
}

void MissRun::follow_quality(const Miss& miss) {
  const auto smooth = [&](float& mean, float over_s) {
    mean = age_s == 0 ? miss.quality : std::lerp(mean, miss.quality, std::min(miss.step_s / over_s, 1.0F));
  };
  smooth(quality, kSmoothingS);
  smooth(usual, std::min(age_s + miss.step_s, kUsualOverS));
  // After an outage the first looks lack witnesses, which is no sign of a broken view.
  if (!abrupt && age_s < kOnsetS) usual = miss.quality;
  best = age_s < kOnsetS ? quality : std::max(best - kBestFadePerS * miss.step_s, quality);
}

void MissRun::earn_proof(const Miss& miss) {
  if (age_s >= kOnsetS) {
    proof *= 1 - (kProofFadePerS + kPoorViewFadePerS * (1 - miss.pace)) * miss.step_s;
  } else if (abrupt && !scarred) {
    proof = kOnsetGain * std::max(quality - kOnsetQuality, 0.0F);
  }
  offset = miss.offset;
  const bool swept = age_s > 0 && norm(offset - anchor) > std::max(kSweptShare * norm(offset), kSweptM);
  if (swept || age_s == 0) anchor = offset;
  if (proof >= kMostProof || lasted_s < 0 || !miss.witnessed || !miss.can_be_swept) return;
  const float change = (swept ? kProofPerSweep : 0) + (miss.stands_out ? kProofPerOpenS * miss.step_s : 0);
  proof = std::min(proof + change * std::max(quality - kProvingQuality, 0.0F), kMostProof);
}

float MissRun::sureness() const { return ramp(best + proof, kUnsure, kSure); }

bool MissRun::is_plain() const { return usual >= kPlainQuality; }

bool MissRun::blind() const { return reports >= (abrupt ? kBlindAfterReports : kUnconfirmedReports); }

void MissRun::teach(const fusion::Glimpse& glimpse, Eyesight& eyesight) {
  lessons.push_back(glimpse);
  const bool may_be_lie = abrupt || sureness() > 0 || is_open(glimpse);
  if (!may_be_lie || reports >= kReportsPastConviction) pass_on_lessons(*this, eyesight);
}

const MissRun* MissRuns::find(ObjectId track) const {
  const auto run = std::ranges::find(runs_, track, &MissRun::track);
  return run == runs_.end() ? nullptr : &*run;
}

MissRun& MissRuns::go_on(const fusion::Glimpse& glimpse, ObjectId track, Vec2 place,
                         const fusion::Voter& voter, std::span<const Pair> pairs, float unjudged_s) {
  auto run = std::ranges::find(runs_, track, &MissRun::track);
  if (run == runs_.end()) {
    const bool abrupt = voter.saw(track);
    run = runs_.insert(run, {.track = track,
                             .slot = glimpse.slot,
                             .family = glimpse.family,
                             .abrupt = abrupt,
                             .scarred = contains(scars_, track, &Scar::track),
                             .lasted_s = abrupt ? 0 : -kConfirmationS});
    if (!abrupt) take_up(pairs, unjudged_s, place, *run);
  }
  run->in_sight = true;
  return *run;
}

bool MissRuns::shadow(ObjectId track, Vec2 offset) const {
  return std::ranges::any_of(runs_, [&](const MissRun& other) {
    return other.track != track && other.absences == 0 &&
           std::min(other.reports, other.plain_reports) >= kLastingReports &&
           dot(other.offset, offset) > kSharedShadowCosine * norm(other.offset) * norm(offset);
  });
}

void MissRuns::disclose(Eyesight& eyesight) const {
  for (const MissRun& run : runs_) {
    for (const fusion::Glimpse& lesson : run.lessons) {
      if (is_open(lesson)) eyesight.note(lesson, Outcome::kMissed);
    }
  }
}

void MissRuns::settle(const fusion::Associator& matches, float step_s, bool teach, Conditions& conditions) {
  std::erase_if(scars_, [](Scar& scar) { return --scar.reports_left == 0; });
  std::erase_if(runs_, [&](MissRun& run) {
    run.absences = std::exchange(run.in_sight, false) ? 0 : run.absences + 1;
    if (run.absences > kFreeAbsences)
      run.lengthen({.step_s = step_s, .offset = run.offset, .limit_s = INFINITY});
    if (run.absences <= kMostAbsences && matches.claim_on(run.slot) < 0) return false;
    if (run.abrupt && run.reports >= kScarringReports) scars_.push_back({run.track, kScarLastsReports});
    if (!teach) return true;
    pass_on_lessons(run, conditions.eyesight());
    const bool lapse = (run.abrupt || run.taken_up) && run.reports <= kReportsPastConviction;
    if (lapse && run.open_reports >= kBlindAfterReports)
      conditions.note_blindness(run.family,
                                static_cast<float>(run.open_reports + 1 - kBlindAfterReports) / kSampleEvery);
    return true;
  });
}

}  // namespace harborline::trust

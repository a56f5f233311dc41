#include "trust/miss_runs.h"

#include "base/contains.h"

namespace harborline::trust {
namespace {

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
// A run outlives so few reports without its object in sight, or every other report could end it.
constexpr int kMostAbsences = 3;
// A view has been swept once the object has moved by this share of its range: 7 degrees, if sideways.
constexpr float kSweptShare = 0.12F;

void pass_on_lessons(MissRun& run, Eyesight& eyesight) {
  for (const fusion::Glimpse& lesson : run.lessons)
    eyesight.note(lesson, run.blind() ? Outcome::kBlind : Outcome::kMissed);
  run.lessons.clear();
}

}  // namespace

bool MissRun::blind() const { return reports >= (abrupt ? kBlindAfterReports : kUnconfirmedReports); }

void MissRun::move_to(Vec2 offset, bool blamed) {
  bearing = offset * (1 / norm(offset));
  if (!blamed) return;
  if (norm_squared(first_offset) == 0) first_offset = offset;
  swept |= norm_squared(offset - first_offset) > fusion::square(kSweptShare) * norm_squared(first_offset);
}

void MissRun::teach(const fusion::Glimpse& glimpse, Eyesight& eyesight) {
  lessons.push_back(glimpse);
  const bool may_be_lie = abrupt || swept || is_open(glimpse);
  if (!may_be_lie || reports >= kReportsPastConviction) pass_on_lessons(*this, eyesight);
}

const MissRun* MissRuns::find(ObjectId track) const {
  const auto run = std::ranges::find(runs_, track, &MissRun::track);
  return run == runs_.end() ? nullptr : &*run;
}

MissRun& MissRuns::go_on(const fusion::Glimpse& glimpse, ObjectId track, const fusion::Voter& voter) {
  auto run = std::ranges::find(runs_, track, &MissRun::track);
  if (run == runs_.end()) {
    run = runs_.insert(run, {.track = track,
                             .slot = glimpse.slot,
                             .family = glimpse.family,
                             .abrupt = voter.saw(track),
                             .scarred = contains(scars_, track, &Scar::track)});
  }
  run->absences = 0;
  return *run;
}

bool MissRuns::shadow(ObjectId track, Vec2 bearing) const {
  return std::ranges::any_of(runs_, [&](const MissRun& other) {
    return other.track != track && std::min(other.reports, other.plain_reports) >= kLastingReports &&
           dot(other.bearing, bearing) > kSharedShadowCosine;
  });
}

void MissRuns::settle(const fusion::Associator& matches, bool teach, Conditions& conditions) {
  std::erase_if(scars_, [](Scar& scar) { return --scar.reports_left == 0; });
  std::erase_if(runs_, [&](MissRun& run) {
    if (++run.absences <= kMostAbsences && matches.claim_on(run.slot) < 0) return false;
    if (run.abrupt && run.reports >= kScarringReports && !is_small(run.family))
      scars_.push_back({run.track, kScarLastsReports});
    if (!teach) return true;
    pass_on_lessons(run, conditions.eyesight());
    const bool lapse = run.abrupt && !is_small(run.family) && run.reports <= kReportsPastConviction;
    if (lapse && run.open_reports >= kBlindAfterReports)
      conditions.note_blindness(static_cast<float>(run.open_reports + 1 - kBlindAfterReports) / kSampleEvery);
    return true;
  });
}

}  // namespace harborline::trust

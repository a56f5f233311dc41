#include "trust/two_tier.h"

#include "model/report.h"
#include "trust/hearing.h"

namespace harborline::trust {
namespace {

// A report with this many witnessed looks counts in full towards the broad Beta.
constexpr float kLooksInFullReport = 6;
// In reports. More makes the broad Beta steadier, and lets a good past hide a gross lie for longer.
constexpr float kBroadMemory = 80;
// A report that disagrees in this many looks, and this share of them, counts as wholly wrong. Many misses are
// excused by a doubtful view, so a vehicle that hides nearly everything disagrees in under half of its looks.
constexpr float kGrossLooks = 4;
constexpr float kGrossShare = 0.35F;
constexpr float kTrustRisePerS = 0.3F;
// Trust moves in steps, so that a dossier's version doesn't change with every report.
constexpr float kTrustSteps = 100;

float fullness(const Agreement& agreement) {
  return std::min((agreement.agreeing + agreement.disagreeing) / kLooksInFullReport, 1.0F);
}

}  // namespace

Agreement agreement_of(std::span<const Look> looks) {
  Agreement agreement;
  for (const Look& look : looks) {
    const Verdict verdict = verdict_of(look);
    // Agreeing that a ghost isn't there shows nothing of a sensor.
    if (verdict == Verdict::kAgrees && look.finding == Finding::kSaw) agreement.agreeing += 1;
    if (verdict == Verdict::kDisagrees) agreement.disagreeing += look.clarity;
  }
  return agreement;
}

void update_broad(const Agreement& agreement, float step_s, BroadBeta& broad) {
  const float looks = agreement.agreeing + agreement.disagreeing;
  if (looks <= 0) return;
  const float reports = fullness(agreement) * step_s / kReportS;
  const float kept = 1 - reports / kBroadMemory;
  const float share = agreement.disagreeing / looks;
  const float wrong = agreement.disagreeing >= kGrossLooks && share >= kGrossShare ? 1 : share;
  broad.agreed = broad.agreed * kept + reports * (1 - wrong);
  broad.disagreed = broad.disagreed * kept + reports * wrong;
}

float step_of(const Examination& examination) { return std::min(examination.elapsed_s, kLongestStepS); }

void move_trust(float target, const Agreement& agreement, float step_s, Dossier& dossier) {
  const bool earned = agreement.agreeing > agreement.disagreeing;
  const float next =
      std::round(std::min(target, dossier.trust + kTrustRisePerS * step_s) * kTrustSteps) / kTrustSteps;
  if (earned || next < dossier.trust) dossier.trust = next;
}

void TwoTier::examine(const Examination& examination, Dossier& dossier,
                      std::vector<Conviction>& convictions) {
  const Agreement agreement = agreement_of(examination.looks);
  const float step_s = step_of(examination);
  update_broad(agreement, step_s, dossier.broad);
  const float worst_pair = hear_pairs(examination, agreement, dossier, convictions);
  move_trust(std::min(dossier.broad.mean(), worst_pair), agreement, step_s, dossier);
}

}  // namespace harborline::trust

#include "trust/bearings.h"

namespace harborline::trust {
namespace {

// A report misfits when at least this many of its objects are astray, and they outnumber those that fit.
constexpr int kLeastAstray = 4;
// More keeps a vehicle on the edge of lost from flickering, and leaves it longer without weight.
constexpr std::uint8_t kReportsToRecover = 4;
// Each loss counts as this many wholly wrong reports for each recent loss beyond the free ones.
constexpr float kReportsPerLoss = 10;
constexpr float kFreeLosses = 3;
// One loss is forgotten after this long of reports that fit.
constexpr float kLossForgottenS = 15;

// A vehicle has leapt if it is this much farther from its last report than this speed could take it.
constexpr float kLeapM = 40;
constexpr float kFastestMps = 70;
// Losses beyond these add nothing, so that a record can recover in bounded time.
constexpr float kMostRecentLosses = 20;

// Each report of a flood counts as this many wrong ones, until the broad Beta has the second number. More
// down-weights a flood sooner, and a faulty sender for longer.
constexpr float kReportsPerFlood = 6;
constexpr float kMostFloodReports = 200;

void count_wrong(float reports, Dossier& dossier) {
  dossier.broad.disagreed += reports;
  dossier.trust = std::min(dossier.trust, dossier.broad.mean());
}

void count_loss(Dossier& dossier) {
  float& losses = dossier.bearings.recent_losses;
  count_wrong(kReportsPerLoss * std::max(losses - kFreeLosses, 0.0F), dossier);
  losses = std::min(losses + 1, kMostRecentLosses);
}

}  // namespace

bool is_leap(float travelled_m, float elapsed_s) { return travelled_m > kLeapM + kFastestMps * elapsed_s; }

void note_travel(float travelled_m, float elapsed_s, Dossier& dossier) {
  if (is_leap(travelled_m, elapsed_s)) count_loss(dossier);
}

void note_flood(Dossier& dossier) {
  const bool disputed =
      std::ranges::any_of(dossier.pairs, [](const Pair& pair) { return pair.tier == Tier::kSecond; });
  if (disputed && dossier.broad.disagreed < kMostFloodReports) count_wrong(kReportsPerFlood, dossier);
}

void update_bearings(const Fit& fit, float step_s, Dossier& dossier) {
  Bearings& bearings = dossier.bearings;
  if (fit.blinded) {
    bearings.reports_to_recover = kReportsToRecover;
    return;
  }
  if (fit.astray < kLeastAstray || fit.astray <= fit.close) {
    bearings.reports_to_recover -= bearings.lost() && fit.astray <= fit.close;
    if (fit.close >= kLeastAstray)
      bearings.recent_losses = std::max(bearings.recent_losses - step_s / kLossForgottenS, 0.0F);
    return;
  }
  if (!bearings.lost()) count_loss(dossier);
  bearings.reports_to_recover = kReportsToRecover;
}

}  // namespace harborline::trust

#include "trust/bearings.h"

namespace harborline::trust {
namespace {

void count_lost(float lost_s, Dossier& dossier) {
  float& total_s = dossier.bearings.lost_s;
  // Bounded, so that a record can recover in bounded time.
  total_s = std::min(total_s + lost_s, 2 * kFreeLostS);
  if (total_s <= kFreeLostS) return;
  dossier.broad.add(lost_s / kReportS, 1);
  dossier.trust = std::min(dossier.trust, dossier.broad.mean());
}

}  // namespace

bool is_leap(float travelled_m, float elapsed_s) { return travelled_m > kLeapM + kFastestMps * elapsed_s; }

void note_travel(float travelled_m, float elapsed_s, Dossier& dossier) {
  if (is_leap(travelled_m, elapsed_s)) count_lost(kLossS, dossier);
}

void update_bearings(const Examination& examination, const Scales& scales, Dossier& dossier) {
  const float step_s = scales.step_s;
  Bearings& bearings = dossier.bearings;
  if (bearings.position)
    note_travel(norm(examination.position - *bearings.position),
                std::max(examination.elapsed_s, std::abs(examination.moved_s)), dossier);
  bearings.position = examination.position;
  const Fit& fit = examination.fit;
  // In doubt, it may be the witnesses that are out. The report loses its weight, and the record stands.
  const float counted = examination.doubt == nullptr ? 1 : 0;
  // A make with many ghosts has sightings astray in reports that fit.
  const float astray = static_cast<float>(fit.astray) *
                       std::max(scales.rarity(Lie::kPhantom, Family::kCar), kLeastAstrayShare);
  if (astray >= kLeastAstray && astray > static_cast<float>(fit.close)) {
    count_lost(counted * (bearings.lost() ? step_s : kLossS), dossier);
    bearings.recovery_s = kRecoveryS;
    return;
  }
  // A report may have too little astray to lose a position by, and too little that fits to find one.
  const bool fits = astray <= static_cast<float>(fit.close);
  if (fits) bearings.recovery_s = std::max(bearings.recovery_s - step_s, 0.0F);
  if (bearings.lost()) {
    count_lost(counted * step_s, dossier);
  } else if (fits && fit.close >= kLeastAstray) {
    bearings.lost_s = std::max(bearings.lost_s - counted * kLostDrain * step_s, 0.0F);
  }
}

}  // namespace harborline::trust

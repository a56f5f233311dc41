#include "judge/bearings.h"

#include "base/contains.h"
#include "judge/misfit.h"

namespace harborline::judge {
namespace {

void count_lost(float lost_s, Dossier& dossier) {
  float& total_s = dossier.bearings.lost_s;
  // Bounded, so that a record can recover in bounded time.
  total_s = std::min(total_s + lost_s, 2 * kFreeLostS);
  if (total_s <= kFreeLostS) return;
  dossier.broad.add(lost_s / kReportS, 1);
  dossier.trust = std::min(dossier.trust, dossier.broad.mean());
}

// Where no move mends a report, the witnesses' account is all that they see.
Misfit whole_difference(std::span<const Look> looks) {
  Misfit misfit;
  for (const Look& look : looks) {
    if (claims(look)) misfit.own.push_back(look.claim.position);
    if (look.others.seen >= 2) misfit.mended.push_back(look.reference.position);
  }
  return misfit;
}

// Several that share an error may have no findings, and get those flagged who miss what they list. Among
// decks nobody denies anything, so there it is enough that the report lacks what witnesses see.
bool is_disputed(const Examination& examination, const Look& look) {
  if (!claims(look))
    return examination.among_decks && look.listing == Listing::kNone && look.others.seen >= 2;
  return look.covering > 0 && look.others.seen > 0 && look.others.seen <= look.others.missed + 1;
}

float strength_of_disputes(const Examination& examination, std::span<const Finding> findings) {
  auto strength = static_cast<float>(std::ranges::count_if(
      examination.looks, [&](const Look& look) { return is_disputed(examination, look); }));
  for (const Finding& finding : findings) strength += std::min(finding.strength(), 1.0F) * finding.pace;
  return strength;
}

// In a queue, most sightings of a vehicle that is out of place lie on other cars, and few are disputed.
std::optional<Misfit> misfit_behind(const Examination& examination, const Sight& sight,
                                    std::span<const Finding> findings, float strength, bool is_due,
                                    const Dossier& dossier) {
  float guilt = 0;
  for (const Pair& pair : dossier.pairs)
    guilt = std::max(guilt, pair.has_run() && !pair.is_flagged() ? pair.guilt() : 0);
  const auto listed = static_cast<float>(std::ranges::count_if(examination.looks.claimed(), claims));
  const bool strong = strength >= std::max(kSearchedStrength, kSearchedShare * listed);
  if (strength < kDrift || !(strong || is_due || guilt >= kSearchedGuilt)) return {};
  const bool lenient = guilt >= kLenientGuilt;
  const std::optional<Misfit> misfit = find_misfit(examination, sight.glances, {strong || lenient, lenient});
  if (!misfit) return {};
  const auto explains = [&](ObjectId object) { return contains(misfit->explained, object); };
  if (std::ranges::none_of(findings, explains, &Finding::track) &&
      std::ranges::none_of(examination.looks, [&](const Look& look) {
        return is_disputed(examination, look) && explains(look.object);
      }))
    return {};
  return *misfit;
}

}  // namespace

float speed_of(const Report& report, float travelled_m, float elapsed_s) {
  const float stepped_mps = is_leap(travelled_m, elapsed_s) ? 0 : travelled_m / std::max(elapsed_s, kReportS);
  return std::min(std::max(std::abs(report.speed().value_or(0)), stepped_mps), kFastestMps);
}

void note_travel(float travelled_m, float elapsed_s, Dossier& dossier) {
  if (is_leap(travelled_m, elapsed_s)) count_lost(kLossS, dossier);
}

Placement placement_of(const Examination& examination, const Others& others, const Sight& sight,
                       std::span<const Finding> findings, const Scales& scales, const Dossier& dossier) {
  const Fit& fit = examination.fit;
  const int unseen = fit.astray > 0 ? undisputed_strays(examination.looks, sight.glances) : 0;
  // A make with many ghosts has sightings astray in reports that fit.
  const float astray = static_cast<float>(fit.astray - unseen) *
                       std::max(scales.rarity(Lie::kPhantom, Family::kCar), kLeastAstrayShare);
  // In a jam, it may just see other cars than the witnesses do. Then some fit, and one at most is disputed.
  const float strength = strength_of_disputes(examination, findings);
  const bool gross =
      astray >= kLeastAstray && astray > static_cast<float>(strength > 1 ? fit.close : 2 * fit.close);
  std::optional<Misfit> misfit;
  if (const bool far_out = gross || dossier.bearings.lost(); far_out || owns_to_a_poor_position(examination))
    misfit = find_misfit(examination, sight.glances, {.thorough = far_out});
  const bool is_due = scales.sampled || dossier.unsampled_s + scales.step_s == 0;
  // Traffic on another level is like no move of this one, unless by chance.
  if (!misfit)
    misfit = gross && !examination.among_decks
                 ? whole_difference(examination.looks)
                 : misfit_behind(examination, sight, findings, strength, is_due, dossier);
  // A report may have too little astray to lose a position by, and too little that fits to find one.
  if (!misfit) return {.fits = examination.among_decks || astray <= static_cast<float>(fit.close)};
  // A lost vehicle is no witness, so each newcomer would stand alone against a few that came first, unless
  // those without weight counted too.
  return {outnumbered_by(*misfit, others.layouts()), misfit->shift};
}

Mending update_bearings(const Examination& examination, const Placement& placement, const Scales& scales,
                        Dossier& dossier) {
  const float step_s = scales.step_s;
  Bearings& bearings = dossier.bearings;
  const float travelled_m = norm(examination.position - bearings.position.value_or(examination.position));
  const float elapsed_s = std::max(examination.elapsed_s, std::abs(examination.moved_s));
  const float sigma_m =
      std::max(std::exchange(bearings.sigma_m, examination.report.sigma_m), examination.report.sigma_m);
  bearings.has_leapt = is_leap(travelled_m, elapsed_s);
  note_travel(travelled_m - kPoorFixSigmas * sigma_m, elapsed_s, dossier);
  bearings.speed_mps = std::ceil(speed_of(examination.report, travelled_m, elapsed_s));
  bearings.position = examination.position;
  const auto& [margin, shift, fits] = placement;
  const bool contestable = examination.contestable || examination.among_decks;
  if (margin >= 0) {
    // In doubt or in a tie, it may be the witnesses that are out. The report loses its weight, and the record
    // stands.
    const bool was_lost = std::exchange(bearings.recovery_s, kRecoveryS) > 0;
    if (margin == 0 || contestable) return {.misfits = true};
    // A fix that owns to being poor wanders in and out of place, and that is no new loss each time.
    const float drifted_m = std::max(kDriftedM, kPoorFixSigmas * sigma_m);
    count_lost(was_lost || (shift && norm(*shift) < drifted_m) ? step_s : kLossS, dossier);
    return {true, shift};
  }
  if (fits) bearings.recovery_s = std::max(bearings.recovery_s - scales.heard_s, 0.0F);
  if (contestable) return {};
  if (bearings.lost()) {
    count_lost(step_s, dossier);
  } else if (fits && examination.fit.close >= kLeastAstray) {
    bearings.lost_s = std::max(bearings.lost_s - kLostDrain * scales.heard_s, 0.0F);
  }
  return {};
}

}  // namespace harborline::judge

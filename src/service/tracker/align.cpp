#include "tracker/align.h"

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// The unknowns are shift x, shift y, turn and lead, scaled so that a unit of each moves a typical object 1 m.
using Column [[gnu::vector_size(4 * sizeof(float))]] = float;
// In matches. It brings a vehicle that meets nobody back to no correction.
constexpr float kLeastAnchor = 0.15F;
// A fit with this many sightings astray, and no more than twice as many close, is searched afresh.
constexpr int kLeastAstray = 3;

Column column_of(const Alignment& alignment) {
  return Column{alignment.shift.x, alignment.shift.y, alignment.turn_rad * kLeverM,
                alignment.lead_s * kLeverMps};
}

// Solves a symmetric positive definite system, which needs no pivoting.
Column solve(std::array<Column, 4> matrix, Column values) {
  for (std::size_t pivot = 0; pivot < 4; ++pivot) {
    for (std::size_t row = 0; row < 4; ++row) {
      if (row == pivot) continue;
      const float factor = matrix[row][pivot] / matrix[pivot][pivot];
      matrix[row] -= factor * matrix[pivot];
      values[row] -= factor * values[pivot];
    }
  }
  for (std::size_t row = 0; row < 4; ++row) values[row] /= matrix[row][row];
  return values;
}

Alignment bounded(Column column) {
  if (!std::isfinite(column[0] + column[1] + column[2] + column[3])) return {};
  const Vec2 shift{column[0], column[1]};
  return {shift * (kMostShiftM / std::max(norm(shift), kMostShiftM)),
          std::clamp(column[2] / kLeverM, -kMostTurnRad, kMostTurnRad),
          std::clamp(column[3] / kLeverMps, -kMostLagS, kMostLeadS)};
}

float weight_of(const Alignment& alignment, Vec2 mean_residual) {
  const Column needed = column_of(alignment) * column_of(alignment);
  const float strain = (needed[0] + needed[1] + needed[2] + needed[3]) / square(kStrainedM);
  return 1 / (1 + square(strain) + square(norm_squared(mean_residual) / square(kUnsettledM)));
}

// A vehicle on trial is aligned with the others on trial too.
int witnesses_for(const View& view, const Track& track) {
  return track.tally.ballot.seen + (view.sender.on_trial ? track.tally.on_trial.seen : 0);
}

// Matches only say how vehicles differ, so with nothing else any bias would add up report by report, and the
// fleet would drift off together. The mean of all corrections at an object, this vehicle's too, should be
// none.
Vec2 mean_correction(const View& view, const Claim& claim, const Tracks& tracks) {
  const Tally& tally = tracks[claim.slot].tally;
  const auto sums = tally.position.mean();
  const float own_share =
      view.weight / (view.weight + static_cast<float>(witnesses_for(view, tracks[claim.slot])));
  return Vec2{sums[2], sums[3]} * (1 - own_share) +
         view.bounded_correction(claim.position, tracks.velocity(claim.slot)) * own_share;
}

bool is_close(const Claim& claim, Vec2 position) {
  return claim.by_extent ||
         norm_squared(claim.position - position) < square(kFollowToleranceM) + claim.variance;
}

}  // namespace

// One robust least-squares step. Matches much farther off than the tolerance count for little, so one lie
// moves nothing. Only the tracks' velocities say what a wrong clock would do, and never the vehicle's own.
HARBORLINE_VECTORISED void Aligner::refit(View& view, float tolerance_m) const {
  const Instant instant = view.instant();
  std::array<Column, 4> normal{};
  Column pull{};
  Vec2 residuals;
  float matches = 0;
  for (const Claim& claim : view.claims) {
    if (claim.slot == kNoSlot || (claim.by_extent && tolerance_m <= kFollowToleranceM)) continue;
    const int witnesses = witnesses_for(view, tracks_[claim.slot]);
    // One vehicle alone may draw another a little way, and never by a leap.
    if (witnesses < (tolerance_m > kFollowToleranceM ? 2 : 1)) continue;
    const Vec2 residual = tracks_.position(claim.slot, instant) - claim.position;
    const Vec2 miss = residual - mean_correction(view, claim, tracks_) * kAnchorShare;
    const Vec2 lever = (claim.position - view.standpoint) * (1 / kLeverM);
    const Vec2 motion = tracks_.velocity(claim.slot) * (1 / kLeverMps);
    // Far objects, and fast ones, must not steer the fit alone.
    const float leverage = std::max((norm_squared(lever) + norm_squared(motion)) / 4, 1.0F);
    const float weight = 0.5F * static_cast<float>(std::min(witnesses, 2)) /
                         (leverage * square(1 + norm_squared(residual) / square(tolerance_m)));
    // Those far off count in full here, so that a report can't hide a shift by making it large.
    residuals += residual;
    ++matches;
    const Column east{1, 0, lever.y, motion.x};
    const Column north{0, 1, -lever.x, motion.y};
    for (std::size_t row = 0; row < 4; ++row)
      normal[row] += weight * east[row] * east + weight * north[row] * north;
    pull += weight * miss.x * east + weight * miss.y * north;
  }
  const Column held = column_of(view.alignment);
  for (std::size_t row = 0; row < 4; ++row) {
    normal[row][row] += kInertia + kLeastAnchor;
    pull[row] -= kLeastAnchor * held[row];
  }
  view.realign(bounded(held + solve(normal, pull)));
  view.weight = weight_of(view.alignment, residuals * (1 / (matches + kInertia)));
}

Aligner::Support Aligner::support_with(const Alignment& alignment, View& view) {
  view.realign(alignment);
  associator_.match(view);
  Support support;
  for (const Claim& claim : view.claims) {
    if (claim.slot == kNoSlot || claim.by_extent ||
        !is_close(claim, tracks_.position(claim.slot, view.instant())))
      continue;
    const int seen = witnesses_for(view, tracks_[claim.slot]);
    support = {support.total + seen, std::max(support.greatest, seen)};
  }
  return support;
}

// A wrong lead puts all that moves beyond its gate, where no refit could find it. This takes the lead that
// most witnesses bear out.
void Aligner::choose_clock(View& view, Instant now) {
  Alignment best = view.alignment;
  const float age_s = in_seconds(now - view.measured);
  // A lag that would date the report in the future belongs to a clock that is no longer slow.
  if (age_s + best.lead_s < -kMaybeSlowClockS / 2) best.lead_s = 0;
  // Vehicles that share a wrong lead bear each other out, so a tie goes to the report as it was sent.
  if (std::abs(best.lead_s) >= kDoubtfulLeadS) {
    const int as_sent = support_with({}, view).total;
    if (as_sent > 0 && as_sent >= support_with(best, view).total) best = {};
  }
  if (age_s + best.lead_s >= kMaybeSlowClockS) {
    const Alignment slow{best.shift, best.turn_rad, -std::min(age_s, kMostLagS)};
    const Support if_slow = support_with(slow, view);
    // One object alone might be a lie.
    const int firm = if_slow.total - if_slow.greatest;
    if (firm > 0 && firm > support_with(best, view).total) best = slow;
  }
  view.realign(best);
}

void Aligner::search(View& view) {
  associator_.match(view, kSearchSlackM);
  for (const float tolerance_m : kSearchTolerancesM) refit(view, tolerance_m);
  associator_.match(view);
}

Fit Aligner::fit_of(const View& view) {
  const Instant instant = view.instant();
  Fit fit;
  Bounds bounds;
  lone_.clear();
  for (const Claim& claim : view.claims) {
    const int witnesses = claim.slot == kNoSlot ? 0 : witnesses_for(view, tracks_[claim.slot]);
    fit.close += witnesses >= 2 && is_close(claim, tracks_.position(claim.slot, instant));
    if (witnesses > 0) continue;
    lone_.push_back(claim.position);
    bounds.add(claim.position);
  }
  if (lone_.empty()) return fit;
  tracks_.near(bounds.widened(kAstrayWithinM), instant, near_);
  for (const Slot slot : near_) {
    if (associator_.claim_on(slot) >= 0 || (view.sender.thinned && associator_.last_vote(slot) != nullptr))
      continue;
    const Vec2 position = tracks_.position(slot, instant);
    const auto partner = std::ranges::find_if(
        lone_, [&](Vec2 place) { return norm_squared(place - position) < square(kAstrayWithinM); });
    if (partner == lone_.end() || witnesses_for(view, tracks_[slot]) < 2) continue;
    ++fit.astray;
    *partner = lone_.back();
    lone_.pop_back();
  }
  return fit;
}

Fit Aligner::align(View& view, bool searching, Instant now) {
  view.weight = weight_of(view.alignment, {});
  choose_clock(view, now);
  if (searching) {
    search(view);
  } else {
    associator_.match(view);
  }
  refit(view, kFollowToleranceM);
  const Fit fit = fit_of(view);
  if (searching || fit.astray < kLeastAstray || 2 * fit.astray < fit.close) return fit;

  const Alignment followed = view.alignment;
  search(view);
  if (const Fit found = fit_of(view); found.close > fit.close) return found;
  view.realign(followed);
  associator_.match(view);
  return fit;
}

}  // namespace harborline::tracker

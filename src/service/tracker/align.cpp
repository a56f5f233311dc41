#include "tracker/align.h"

#include "base/batch.h"
#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// The unknowns are shift x, shift y, turn and lead, scaled so that a unit of each moves a typical object 1 m.
using Column [[gnu::vector_size(4 * sizeof(float))]] = float;
// In matches. It brings a vehicle that meets nobody back to no correction.
constexpr float kLeastAnchor = 0.15F;
// A view may have jumped if so many of its claims, and one in so many, have no track. Fewer matches more
// twice.
constexpr int kLeastUnmatched = 3;
constexpr int kClaimsPerUnmatched = 3;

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
  return view.sender.on_trial ? track.tally.seen_with_trials() : track.tally.ballot.seen;
}

// A claim, and what the other vehicles say of its object. It has no weight if it has no witnesses.
struct Match {
  float x, y;  // As claimed.
  float track_x, track_y, vx, vy;
  float others_x, others_y, others_weight;  // The sums of their corrections.
  float witnesses;
};

// A match's terms in the least-squares sums. Its rows are (1, 0, lever.y, motion.x) east, and
// (0, 1, -lever.x, motion.y) north.
struct Terms {
  float shifts, x_turn, x_lead, y_turn, y_lead, turns, turn_lead, leads;  // Of the normal matrix.
  float pull_x, pull_y, pull_turn, pull_lead;
  float residual_x, residual_y, matches;
};

Terms terms_of(const Match& match, const View& view, float tolerance_m) {
  const Vec2 place{match.x, match.y};
  const Vec2 velocity{match.vx, match.vy};
  const float matches = std::min(match.witnesses, 1.0F);
  const Vec2 residual = (Vec2{match.track_x, match.track_y} - place) * matches;
  // Matches only say how vehicles differ, so with nothing else any bias would add up report by report, and
  // the fleet would drift off together. The mean of all corrections at an object, this vehicle's too, should
  // be none.
  const float own_share = view.weight / (view.weight + match.witnesses);
  const Vec2 mean_correction =
      Vec2{match.others_x, match.others_y} *
          ((1 - own_share) / (Tally::kValueSteps * std::max(match.others_weight, 1.0F))) +
      view.bounded_correction(place, velocity) * own_share;
  const Vec2 miss = residual - mean_correction * kAnchorShare;
  const Vec2 lever = (place - view.standpoint) * (1 / kLeverM);
  const Vec2 turn{lever.y, -lever.x};
  const Vec2 motion = velocity * (1 / kLeverMps);
  // Far objects, and fast ones, must not steer the fit alone.
  const float leverage = std::max((norm_squared(lever) + norm_squared(motion)) / 4, 1.0F);
  const float weight = 0.5F * std::min(match.witnesses, 2.0F) /
                       (leverage * square(1 + norm_squared(residual) / square(tolerance_m)));
  // Those far off count in full in the residuals, so that a report can't hide a shift by making it large.
  return {weight,
          weight * turn.x,
          weight * motion.x,
          weight * turn.y,
          weight * motion.y,
          weight * norm_squared(turn),
          weight * dot(turn, motion),
          weight * norm_squared(motion),
          weight * miss.x,
          weight * miss.y,
          weight * dot(miss, turn),
          weight * dot(miss, motion),
          residual.x,
          residual.y,
          matches};
}

bool is_close(const Claim& claim, Vec2 position) {
  return claim.by_extent ||
         norm_squared(claim.position - position) < square(kFollowToleranceM) + claim.variance;
}

}  // namespace

// One robust least-squares step. Matches much farther off than the tolerance count for little, so one lie
// moves nothing. Only the tracks' velocities say what a wrong clock would do, and never the vehicle's own.
HARBORLINE_VECTORISED void Aligner::refit(View& view, float tolerance_m) const {
  const Tracks::Forecast forecast = tracks_.forecast(view.instant());
  const bool following = tolerance_m <= kFollowToleranceM;
  Batch<Match> matches;
  Batch<Terms> terms;
  Batch<Terms> sums;
  for (std::span<const Claim> rest = view.claims; !rest.empty();
       rest = rest.subspan(std::min(rest.size(), kBatchLanes))) {
    matches = {};
    for (std::size_t lane = 0; lane < std::min(rest.size(), kBatchLanes); ++lane) {
      const Claim& claim = rest[lane];
      if (claim.slot == kNoSlot || (claim.by_extent && following)) continue;
      const Track& track = forecast.tracks[claim.slot];
      const Floats motion = forecast.motion(claim.slot);
      const int witnesses = witnesses_for(view, track);
      // One vehicle alone may draw another a little way, and never by a leap.
      matches.set(lane, {claim.position.x, claim.position.y, motion[0], motion[1], motion[2], motion[3],
                         static_cast<float>(track.tally.corrections[0]),
                         static_cast<float>(track.tally.corrections[1]),
                         static_cast<float>(track.tally.weights[kPlace]),
                         static_cast<float>(following || witnesses >= 2 ? witnesses : 0)});
    }
    terms.map(matches, [&](const Match& match) { return terms_of(match, view, tolerance_m); });
    sums.add(terms);
  }
  const Terms sum = sums.total();
  std::array<Column, 4> normal{{{sum.shifts, 0, sum.x_turn, sum.x_lead},
                                {0, sum.shifts, sum.y_turn, sum.y_lead},
                                {sum.x_turn, sum.y_turn, sum.turns, sum.turn_lead},
                                {sum.x_lead, sum.y_lead, sum.turn_lead, sum.leads}}};
  Column pull{sum.pull_x, sum.pull_y, sum.pull_turn, sum.pull_lead};
  const Column held = column_of(view.alignment);
  for (std::size_t row = 0; row < 4; ++row) {
    normal[row][row] += kInertia + kLeastAnchor;
    pull[row] -= kLeastAnchor * held[row];
  }
  view.realign(bounded(held + solve(normal, pull)));
  view.weight =
      weight_of(view.alignment, Vec2{sum.residual_x, sum.residual_y} * (1 / (sum.matches + kInertia)));
}

Aligner::Support Aligner::support_with(const Alignment& alignment, View& view) {
  view.realign(alignment);
  associator_.match(view);
  Support support;
  for (const Claim& claim : view.claims) {
    if (claim.slot == kNoSlot || claim.by_extent ||
        !is_close(claim, tracks_.position(claim.slot, view.instant())))
      continue;
    // A new leader has no votes yet, but what witnesses gave its predecessor tells a slow clock as well.
    const Track& track = tracks_[claim.slot];
    const bool inherited = track.restored && !track.misdated && track.rounds_corroborated > 0;
    const int seen = inherited ? 1 : witnesses_for(view, track);
    support = {support.total + seen, std::max(support.greatest, seen),
               support.reporters + track.tally.reporters};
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
  // Vehicles that share a wrong lead or shift bear each other out, so a tie goes to the report as it was
  // sent. Those that a shift would side against may have lost their weight for lack of this one.
  const bool shifted = norm(best.shift) >= kDoubtfulShiftM;
  if (shifted || std::abs(best.lead_s) >= kDoubtfulLeadS) {
    const auto count = shifted ? &Support::reporters : &Support::total;
    const int as_sent = support_with({}, view).*count;
    if (as_sent > 0 && as_sent >= support_with(best, view).*count) best = {};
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

// Among things that stand, only the vehicle's own body shows a wrong clock: witnesses see it ahead of or
// behind the place that it gives. That lead is taken if the rest of the list fits no worse for it.
void Aligner::time_by_own_body(View& view, Instant now) {
  if (view.claims.empty()) return;
  const Claim own = view.claims.front();
  if (!own.own_body || norm_squared(own.velocity) < square(kLeverMps / 2)) return;
  const Tracks::Forecast forecast = tracks_.forecast(view.instant());
  if (own.slot != kNoSlot && witnesses_for(view, tracks_[own.slot]) >= 2 &&
      (own.by_extent || is_close(own, forecast[own.slot])))
    return;
  const Alignment held = view.alignment;
  const float most_lag_s = std::min(in_seconds(now - view.measured) + kMaybeSlowClockS / 2, kMostLagS);
  tracks_.near(Bounds::around(own.position, norm(own.velocity) * kMostLagS), view.instant(), near_);
  for (const Slot slot : near_) {
    const Track& track = tracks_[slot];
    const Vec2 velocity = tracks_.velocity(slot);
    if (associator_.claim_on(slot) > 0 || witnesses_for(view, track) < 2 ||
        track.is_occupied_by_another(view.sender.vehicle, now) ||
        norm_squared(velocity - own.velocity) > square(kLeverMps / 4))
      continue;
    const float ahead_s = dot(forecast[slot] - own.position, velocity) / norm_squared(velocity);
    const float lead_s = std::clamp(held.lead_s + ahead_s, -most_lag_s, kMostLeadS);
    if (!is_close(own, forecast[slot] - velocity * (lead_s - held.lead_s))) continue;
    const int as_held = support_with(held, view).total;
    if (support_with({held.shift, held.turn_rad, lead_s}, view).total <= as_held) support_with(held, view);
    return;
  }
}

void Aligner::align(View& view, bool searching, Instant now) {
  view.weight = weight_of(view.alignment, {});
  choose_clock(view, now);
  if (!searching) {
    associator_.match(view);
    const auto unmatched = std::ranges::count(view.claims, kNoSlot, &Claim::slot);
    searching = unmatched >= kLeastUnmatched && unmatched * kClaimsPerUnmatched >= std::ssize(view.claims);
  }
  if (searching) {
    associator_.match(view, kSearchSlackM);
    for (const float tolerance_m : kSearchTolerancesM) refit(view, tolerance_m);
    associator_.match(view);
  }
  time_by_own_body(view, now);
  refit(view, kFollowToleranceM);
}

}  // namespace harborline::tracker

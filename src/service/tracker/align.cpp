#include "tracker/align.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tracker/align.cpp"
#include <hwy/foreach_target.h>

#include "tracker/rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::tracker::HWY_NAMESPACE {
namespace {

// A claim, and what the other vehicles say of its object. It has no weight if it has no witnesses.
struct Match {
  Motion track;
  Vec2 place;        // As claimed.
  Vec2 corrections;  // The sum of the others', with this weight.
  int weight;
  int witnesses;
};

// A match's terms in the least-squares sums. Its rows are (1, 0, lever.y, motion.x) east, and
// (0, 1, -lever.x, motion.y) north.
auto terms_of(const Rows<Match>& match, const View& view, float tolerance_m) {
  const Points place = match[kAny<Match>.place];
  const Points velocity = match[kAny<Match>.track.velocity];
  const Reals witnesses = reals(match[kAny<Match>.witnesses]);
  const Reals matches = min(witnesses, 1.0F);
  const Points residual = (match[kAny<Match>.track.position] - place) * matches;
  // Matches only say how vehicles differ, so with nothing else any bias would add up report by report, and
  // the fleet would drift off together. The mean of all corrections at an object, this vehicle's too, should
  // be none.
  const Reals own_share = view.weight / (view.weight + witnesses);
  const Points mean_correction =
      match[kAny<Match>.corrections] *
          ((1 - own_share) / (Tally::kValueSteps * max(reals(match[kAny<Match>.weight]), 1.0F))) +
      bounded_correction(view, place, velocity) * own_share;
  const Points miss = residual - mean_correction * kAnchorShare;
  const Points lever = (place - each(view.standpoint)) * (1 / kLeverM);
  const Points turn{lever.y, -lever.x};
  const Points motion = velocity * (1 / kLeverMps);
  // Far objects, and fast ones, must not steer the fit alone.
  const Reals leverage = max((norm_squared(lever) + norm_squared(motion)) / 4, 1.0F);
  const Reals weight =
      0.5F * min(witnesses, 2.0F) / (leverage * square(1 + norm_squared(residual) / square(tolerance_m)));
  // Those far off count in full in the residuals, so that a report can't hide a shift by making it large.
  return std::array{weight,
                    weight * turn.x,
                    weight * motion.x,
                    weight * turn.y,
                    weight * motion.y,  //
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

}  // namespace

// The sums are taken in one order, whatever the width of a vector.
HWY_FLATTEN std::array<float, 15> sum_terms(const View& view, const Forecast forecast, float tolerance_m) {
  const bool following = tolerance_m <= kFollowToleranceM;
  std::array<std::array<Reals, kMostLanes / kLanes>, 15> sums{};
  for (std::size_t first = 0; first < view.claims.size(); first += kLanes) {
    std::array<Match, kLanes> matches{};
    for (std::size_t lane = 0; lane < std::min(view.claims.size() - first, kLanes); ++lane) {
      const Claim& claim = view.claims[first + lane];
      if (claim.slot == kNoSlot || (claim.by_extent && following)) continue;
      const Tally& tally = forecast.tracks[claim.slot].tally;
      const int witnesses = tally.seen_for(view.sender);
      // One vehicle alone may draw another a little way, and never by a leap.
      matches[lane] = {
          std::bit_cast<Motion>(forecast.motion(claim.slot)), claim.position,
          Vec2{static_cast<float>(tally.corrections[0]), static_cast<float>(tally.corrections[1])},
          tally.weights[kPlace], following || witnesses >= 2 ? witnesses : 0};
    }
    Rows<Match> match(matches.data(), kLanes);
    match.load();
    const auto terms = terms_of(match, view, tolerance_m);
    for (std::size_t term = 0; term < terms.size(); ++term)
      sums[term][first % kMostLanes / kLanes] += terms[term];
  }
  std::array<float, 15> totals;
  for (std::size_t term = 0; term < totals.size(); ++term) {
    const auto fours = std::bit_cast<std::array<Floats, 4>>(sums[term]);
    const Floats four = (fours[0] + fours[2]) + (fours[1] + fours[3]);
    totals[term] = (four[0] + four[2]) + (four[1] + four[3]);
  }
  return totals;
}

}  // namespace harborline::tracker::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::tracker {

HWY_EXPORT(sum_terms);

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

Alignment bounded(Column column, float most_m) {
  if (!std::isfinite(column[0] + column[1] + column[2] + column[3])) return {};
  const Vec2 shift{column[0], column[1]};
  return {shift * (most_m / std::max(norm(shift), most_m)),
          std::clamp(column[2] / kLeverM, -kMostTurnRad, kMostTurnRad),
          std::clamp(column[3] / kLeverMps, -kMostLagS, kMostLeadS)};
}

float weight_of(const Alignment& alignment, Vec2 mean_residual) {
  const Column needed = column_of(alignment) * column_of(alignment);
  const float strain = (needed[0] + needed[1] + needed[2] + needed[3]) / square(kStrainedM);
  return 1 / (1 + square(strain) + square(norm_squared(mean_residual) / square(kUnsettledM)));
}

bool is_close(const Claim& claim, Vec2 position) {
  return claim.by_extent ||
         norm_squared(claim.position - position) < square(kFollowToleranceM) + claim.variance;
}

}  // namespace

// One robust least-squares step. Matches much farther off than the tolerance count for little, so one lie
// moves nothing. Only the tracks' velocities say what a wrong clock would do, and never the vehicle's own.
void Aligner::refit(View& view, float tolerance_m) const {
  const auto [shifts, x_turn, x_lead, y_turn, y_lead, turns, turn_lead, leads, pull_x, pull_y, pull_turn,
              pull_lead, residual_x, residual_y, matches] =
      HWY_DYNAMIC_DISPATCH(sum_terms)(view, tracks_.forecast(view.instant()), tolerance_m);
  std::array<Column, 4> normal{{{shifts, 0, x_turn, x_lead},
                                {0, shifts, y_turn, y_lead},
                                {x_turn, y_turn, turns, turn_lead},
                                {x_lead, y_lead, turn_lead, leads}}};
  Column pull{pull_x, pull_y, pull_turn, pull_lead};
  const Column held = column_of(view.alignment);
  const bool mended = view.alignment.is_mended();
  for (std::size_t row = 0; row < 4; ++row) {
    normal[row][row] += kInertia + kLeastAnchor;
    if (row >= 2 || !mended) pull[row] -= kLeastAnchor * held[row];
  }
  view.realign(bounded(held + solve(normal, pull), mended ? kMostMendedM : kMostShiftM));
  view.weight = weight_of(view.alignment, Vec2{residual_x, residual_y} * (1 / (matches + kInertia)));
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
    const int seen = inherited ? 1 : track.tally.seen_for(view.sender);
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
  const bool shifted = norm(best.shift) >= kSuspectShiftM;
  if (shifted || std::abs(best.lead_s) >= kSuspectLeadS) {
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
  if (own.slot != kNoSlot && tracks_[own.slot].tally.seen_for(view.sender) >= 2 &&
      (own.by_extent || is_close(own, forecast[own.slot])))
    return;
  const Alignment held = view.alignment;
  const float most_lag_s = std::min(in_seconds(now - view.measured) + kMaybeSlowClockS / 2, kMostLagS);
  tracks_.near(Bounds::around(own.position, norm(own.velocity) * kMostLagS), view.instant(), near_);
  for (const Slot slot : near_) {
    const Track& track = tracks_[slot];
    const Vec2 velocity = tracks_.velocity(slot);
    if (associator_.claim_on(slot) > 0 || track.tally.seen_for(view.sender) < 2 ||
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
#endif

#include "check/score.h"

#include <fmt/format.h>

#include "check/trust_check.h"
#include "model/promise.h"

namespace harborline::check {
namespace {

// A lie is steady if this share of its witnessed steps carry it.
constexpr double kSteadyShare = 0.9;

// A vehicle has no weight until its dossier comes, which takes a few of its scenes.
constexpr std::uint64_t kScenesOfAStart = 10;
// With more, sparing honest vehicles has become ignoring them. In a street canyon they are lost for an eighth
// of the time, which is right. The floors of bench/evaluate hold ordinary traffic to far less.
constexpr double kMostUnweighedShare = 0.2;
// The faults of a running cluster and its radio may cost any amount of time.
constexpr std::array kCausesOfFaults{Cause::kDegraded,  Cause::kNoDossier,   Cause::kOldDossier,
                                     Cause::kProbation, Cause::kUncommitted, Cause::kLateView,
                                     Cause::kOverdue,   Cause::kOvertaken,   Cause::kLostReports};

std::uint64_t unweighed_scenes(Withheld withheld, const Options& options) {
  if (options.live) {
    for (const Cause cause : kCausesOfFaults) withheld.by_cause.at(raw(cause)) = 0;
  }
  return std::max(withheld.total(), kScenesOfAStart) - kScenesOfAStart;
}

double witnessed_s(const LieSummary& lie, WallTime until) {
  Duration total{};
  for (const Period& period : lie.witnessed) total += std::clamp(until, period.from, period.to) - period.from;
  return seconds(total);
}

bool is_promised(const LieSummary& lie) {
  return (lie.kind == LieKind::kHidden && lie.target == ObjectClass::kTruck) ||
         (lie.kind == LieKind::kPhantom && lie.target == ObjectClass::kPedestrian);
}

void add_lie(const LieSummary& lie, const VehicleSummary& liar, Score& score) {
  const std::optional<WallTime>& caught = liar.first_down_weighted;
  const double allowance_s = liar.thinned ? 2 * seconds(thinned_interval(lie.target)) : 0;
  Catches one{.held = liar.held ? 1U : 0U,
              .shown = lie.shown,
              .verified = lie.verified,
              .error_once_caught = lie.error_once_caught};
  if (caught && *caught < lie.start) {
    one.down_weighted_before = 1;
    ++score.left_out.down_weighted_before;
  } else if (witnessed_s(lie, WallTime::max()) < kCatchWithinS + allowance_s) {
    one.never_witnessed = 1;
    ++score.left_out.never_witnessed;
  } else {
    one.times_s = {caught ? std::max(0.0, witnessed_s(lie, *caught) - allowance_s) : kNever};
    one.never_flagged = liar.first_flagged ? 0 : 1;
    if (!is_promised(lie)) {
      ++score.left_out.other_lie;
    } else if (lie.active.value() < kSteadyShare) {
      ++score.left_out.unsteady;
    } else {
      score.plain_lies_caught.merge(one.within(kCatchWithinS));
    }
  }
  score.by_script[lie.script].merge(one);
}

void add_honest(const std::string& name, const VehicleSummary& vehicle, const Options& options,
                Score& score) {
  if (!vehicle.seen) return;

  score.null_trust.merge({vehicle.withheld.total(), vehicle.scenes});
  score.withheld.merge(vehicle.withheld);
  score.unweighed.merge({unweighed_scenes(vehicle.withheld, options), vehicle.scenes});
  std::optional<WallTime> blamed = vehicle.first_flagged;
  keep_least(blamed, vehicle.first_down_weighted);
  score.honest_hours += seconds(blamed.value_or(vehicle.seen->to) - vehicle.seen->from) / 3600;
  score.driving_hours += seconds(vehicle.seen->to - vehicle.seen->from) / 3600;
  score.honest_flags += vehicle.last_serial;
  score.honest_held += vehicle.held ? 1 : 0;
  score.falsely_flagged.add(blamed.has_value());
  if (blamed)
    score.false_flags.push_back(
        {name, *blamed, std::string(vehicle.flag_kind ? name_of(*vehicle.flag_kind) : "down-weighted")});
}

}  // namespace

Share Catches::within(double limit_s) const {
  return {static_cast<std::uint64_t>(std::ranges::upper_bound(times_s, limit_s) - times_s.begin()),
          times_s.size()};
}

void Catches::merge(const Catches& other) {
  const auto middle = times_s.insert(times_s.end(), other.times_s.begin(), other.times_s.end());
  std::inplace_merge(times_s.begin(), middle, times_s.end());
  never_witnessed += other.never_witnessed;
  down_weighted_before += other.down_weighted_before;
  never_flagged += other.never_flagged;
  held += other.held;
  shown.merge(other.shown);
  verified.merge(other.verified);
  error_once_caught.merge(other.error_once_caught);
}

void LeftOut::merge(const LeftOut& other) {
  never_lied += other.never_lied;
  down_weighted_before += other.down_weighted_before;
  never_witnessed += other.never_witnessed;
  other_lie += other.other_lie;
  unsteady += other.unsteady;
}

void Score::merge(const Score& other) {
  for (const auto& [script, catches] : other.by_script) by_script[script].merge(catches);
  plain_lies_caught.merge(other.plain_lies_caught);
  falsely_flagged.merge(other.falsely_flagged);
  false_flags.insert(false_flags.end(), other.false_flags.begin(), other.false_flags.end());
  left_out.merge(other.left_out);
  honest_hours += other.honest_hours;
  driving_hours += other.driving_hours;
  honest_flags += other.honest_flags;
  honest_held += other.honest_held;
  null_trust.merge(other.null_trust);
  withheld.merge(other.withheld);
  unweighed.merge(other.unweighed);
}

Score score_of(const Summary& summary) {
  Score score;
  for (const auto& [liar, lie] : summary.lies) {
    const VehicleSummary* vehicle = find_in(summary.vehicles, liar);
    add_lie(lie, vehicle != nullptr ? *vehicle : VehicleSummary{}, score);
  }
  for (const auto& [id, vehicle] : summary.vehicles) {
    if (vehicle.role == Role::kHonest) add_honest(summary.name_of(id), vehicle, summary.options, score);
    if (vehicle.role == Role::kLiar && find_in(summary.lies, id) == nullptr) ++score.left_out.never_lied;
  }
  std::ranges::stable_sort(score.false_flags, {}, &FalseFlag::time);
  return score;
}

Breaches breaches_in(const Summary& summary) {
  Breaches breaches = summary.breaches;
  add_lost_flags(summary, breaches);
  const Score score = score_of(summary);
  if (const Share caught = score.plain_lies_caught; caught.total > 0 && caught.value() < kLeastCaughtShare)
    breaches.add(Breach::kLiarNotCaught,
                 {.detail = fmt::format("{} of {}", caught.total - caught.hits, caught.total)});
  if (const Share flagged = score.falsely_flagged; flagged.value() >= kFalseFlagLimit)
    breaches.add(Breach::kFalseFlags, {.detail = fmt::format("{} of {}", flagged.hits, flagged.total)});
  if (const Share unweighed = score.unweighed; unweighed.value() >= kMostUnweighedShare)
    breaches.add(Breach::kHonestUnweighed, {.detail = fmt::format("{} of their {} entries in scenes",
                                                                  unweighed.hits, unweighed.total)});
  return breaches;
}

}  // namespace harborline::check

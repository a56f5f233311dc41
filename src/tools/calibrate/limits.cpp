#include "calibrate/limits.h"

#include "calibrate/tail.h"
#include "judge/scales.h"

namespace harborline::calibrate {
namespace {

using judge::Lie;

constexpr float kDriveS = 600;
// A make's limits grow only once its long runs are this much commoner than in its recording.
constexpr float kLongRunsLeeway = 1.5F;
// The dimmest makes have longer errors on other streets than any recording shows.
constexpr float kVeryDimStretch = 2.2F;
constexpr float kGhostShare = 0.23F;  // Of a phantom car's limit, below which a pedestrian's does not go.
constexpr float kLongestLimitS = 60;
// A promised lie may overdraw its budget this many times to keep within this limit, which flags it within 3
// s.
constexpr double kOverdraft = 2.5;
constexpr float kPromisedLimitS = 2.7F;
constexpr double kLimitSlope = 1.1;
constexpr double kLimitSigma = 3;
// Other streets bring longer errors than a recording has. Lies with no promised time leave this much room for
// them.
constexpr double kMarginSteps = 2.2;
constexpr double kNatsSlope = 0.6;
constexpr double kNatsSigma = 2.5;
constexpr double kBarStepsForLimitStep = 0.6;  // Longer runs are rarer, so they may convict in poorer views.
constexpr double kFewLiars = 0.02;
// So few vehicles can't lengthen a limit with runs that go this many steps further than all the others'. More
// bears more liars, and overlooks more of a make's rare errors.
constexpr double kOutlyingShare = 0.05;
constexpr int kOutlyingSteps = 2;

bool is_promised(Lie lie, Family family) {
  return std::ranges::any_of(
      kPromisedLies, [&](const PromisedLie& each) { return each.lie == lie && each.family == family; });
}

// The false flags allowed in a ten-minute drive. A miss has this twice: in plain view, and by the trees.
double budget_of(Lie lie, Family family) {
  if (!is_promised(lie, family)) return 0.0005;
  return lie == Lie::kMoved ? 0.003 : 0.005;
}

float to_hundredths(float value) { return std::round(value * 100) / 100; }

std::vector<WorstRun> worst_runs(std::span<const Reached> fleet, auto steps_of) {
  std::vector<WorstRun> runs;
  runs.reserve(fleet.size());
  for (const Reached& vehicle : fleet) runs.push_back({steps_of(vehicle), vehicle.driven_s / kDriveS});
  return runs;
}

// Leaves out the few whom the model would flag, and whose runs the rest of the fleet comes nowhere near.
std::vector<WorstRun> without_outliers(std::vector<WorstRun> runs) {
  if (runs.empty()) return runs;
  std::ranges::sort(runs, std::greater{}, &WorstRun::steps);
  const int others = runs[static_cast<std::size_t>(kOutlyingShare * static_cast<double>(runs.size()))].steps;
  std::erase_if(runs, [&](const WorstRun& run) {
    return run.steps > kModelsStep && run.steps >= others + kOutlyingSteps;
  });
  return runs;
}

double limit_step(std::span<const Reached> fleet, Lie lie, Family family, double budget) {
  const double margin = is_promised(lie, family) ? 0 : kMarginSteps;
  const auto steps_of = [&](const Reached& vehicle) { return vehicle.limit[raw(lie)][raw(family)]; };
  return margin + step_within(budget, without_outliers(worst_runs(fleet, steps_of)),
                              {kModelsStep - 1 - margin, kLimitSigma, kLimitSlope, kModelsStep - 1});
}

float limit_within_budget(std::span<const Reached> fleet, Lie lie, Family family, float swept_s) {
  const auto limit_s = [&](double budget) {
    return std::clamp(to_hundredths(limit_at(limit_step(fleet, lie, family, budget), swept_s)), swept_s,
                      kLongestLimitS);
  };
  const double budget = budget_of(lie, family);
  if (!is_promised(lie, family)) return limit_s(budget);
  const float overdrawn_s = limit_s(kOverdraft * budget);
  return overdrawn_s <= std::max(kPromisedLimitS, swept_s) ? overdrawn_s : limit_s(budget);
}

// Only the length of its run tells a hider from a sensor that lapses in the open, so those whose runs were
// too long to be honest are left out.
float bar_within_budget(std::span<const Reached> fleet, Family family, double plain_step, double limit_step,
                        float swept_nats) {
  const auto steps_of = [&](const Reached& vehicle) {
    const bool hider = vehicle.limit[raw(Lie::kHidden)][raw(family)] > plain_step + 1;
    return hider ? 0 : vehicle.bar[raw(family)][std::min<std::size_t>(limit_step, kSteps - 1)];
  };
  const double step = step_within(budget_of(Lie::kHidden, family), worst_runs(fleet, steps_of),
                                  {kModelsStep - kBarStepsForLimitStep * (limit_step - kModelsStep),
                                   kNatsSigma, kNatsSlope, 3, kFewLiars});
  return to_hundredths(bar_at(step + (is_promised(Lie::kHidden, family) ? 0 : kMarginSteps), swept_nats));
}

}  // namespace

sight::ByFamily<float> open_view_nats(std::span<const Sample> samples, const sight::Forest& forest) {
  sight::ByFamily<std::vector<std::pair<float, float>>> open;
  sight::ByFamily<double> weights{};
  for (const Sample& sample : samples) {
    const sight::View& view = sample.view;
    const auto family = static_cast<std::size_t>(view[sight::kFamily]);
    const float near_m = is_small(static_cast<Family>(family)) ? 20 : 45;
    if (view[sight::kFlatWide] < 0.9F || view[sight::kRound] < 0.9F || view[sight::kExpectedCentre] < 0.9F ||
        view[sight::kExpected] < 0.9F || view[sight::kRangeM] > near_m || view[sight::kInsideListM] < 2)
      continue;
    const float seeing_nats = std::min(sight::odds_nats(forest, view), sight::kMostNats);
    open[family].emplace_back(seeing_nats, sample.weight);
    weights[family] += sample.weight;
  }
  sight::ByFamily<float> reached;
  reached.fill(judge::kClearNats);
  for (std::size_t family = 0; family < kFamilyCount; ++family) {
    std::ranges::sort(open[family]);
    double below = 0;
    for (const auto& [nats, weight] : open[family]) {
      if ((below += weight) < weights[family] / 2) continue;
      reached[family] = std::floor(nats * 10) / 10;
      break;
    }
  }
  return reached;
}

void suit_to_rates(const sight::Rates& rates, judge::MakeModel& model, bool spares_trucks) {
  const judge::Scales before{0, judge::built_in_model(), rates};
  const float promised_stretch = before.dim_stretch() >= judge::kMostDimStretch ? kVeryDimStretch : 1;
  for (std::size_t lie = 0; lie < judge::kLieCount; ++lie) {
    for (std::size_t family = 0; family < kFamilyCount; ++family) {
      float& limit_s = model.limits_s[lie][family];
      limit_s =
          to_hundredths(is_promised(static_cast<Lie>(lie), static_cast<Family>(family))
                            ? limit_s * (spares_trucks && lie == raw(Lie::kHidden) ? 1 : promised_stretch)
                            : before.limit_s(static_cast<Lie>(lie), static_cast<Family>(family)));
    }
  }
  // A make whose ghosts often last has longer ones on other streets than its recording shows.
  float& ghost_s = model.limits_s[raw(Lie::kPhantom)][raw(Family::kPedestrian)];
  ghost_s =
      std::max(ghost_s, to_hundredths(kGhostShare * model.limits_s[raw(Lie::kPhantom)][raw(Family::kCar)]));
  for (std::size_t rate = 0; rate < sight::kFirstHabit; ++rate) {
    const bool of_runs =
        rate == sight::kLongGhosts || rate == sight::kLongErrors || rate == sight::kLongLapses;
    // Lapses come in bursts, and any family's would slow the catch of a hidden truck.
    const float leeway = rate == sight::kLongLapses ? square(kLongRunsLeeway) : kLongRunsLeeway;
    if (rates[rate] > model.least[rate] || rate == sight::kLongLapses)
      model.least[rate] = rates[rate] * (of_runs ? leeway : 1);
    // Misses above the usual mean fog, and a good make's mere noise must not pass for it.
    const bool tells_fog = rate < sight::kMissOverLower;
    model.usual[rate] = std::max(model.least[rate], tells_fog ? model.usual[rate] : 0);
  }
}

void fit_thresholds(std::span<const Reached> fleet, judge::MakeModel& model, bool spares_trucks) {
  for (std::size_t lie = 0; lie < judge::kLieCount; ++lie) {
    for (std::size_t index = 0; index < kFamilyCount; ++index) {
      const auto family = static_cast<Family>(index);
      float& limit_s = model.limits_s[lie][index];
      const float swept_s = limit_s;
      limit_s = limit_within_budget(fleet, static_cast<Lie>(lie), family, swept_s);
      if (lie != raw(Lie::kHidden)) continue;
      const double plain_step = step_of_limit(limit_s, swept_s);
      if (spares_trucks && family == Family::kLarge)
        model.plain_truck_limit_s = std::exchange(limit_s, swept_s);
      model.bar_nats[index] = bar_within_budget(fleet, family, plain_step, step_of_limit(limit_s, swept_s),
                                                model.bar_nats[index]);
    }
  }
  float& bar_nats = model.bar_nats[raw(Family::kLarge)];
  if (!model.truck_forest.empty()) bar_nats = std::max(bar_nats, kLeastBarNats);
}

bool is_slow_on_trucks(const judge::MakeModel& model) {
  return model.limits_s[raw(Lie::kHidden)][raw(Family::kLarge)] > kPromisedLimitS;
}

}  // namespace harborline::calibrate

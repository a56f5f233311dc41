#include "calibrate/tail.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "calibrate/sweep.h"

namespace harborline::calibrate {
namespace {

// The tail is fitted to at most this share of the fleet, since shorter runs have other causes. Liars must be
// fewer than this.
constexpr double kTailShare = 0.5;
constexpr double kSlopeSigma = 0.4;  // Of its logarithm.
// How fast the slope itself grows, for each step. In a sweep of limits, the first is near a power law, the
// third an exponential tail, and the last a Gaussian one.
constexpr double kBends[]{0.03, 0.12, 0.23, 0.46};
// The shares of the fleet that may tell one kind of lie, each with its prior weight.
constexpr std::pair<double, double> kLiarShares[]{{0.002, 0.6}, {0.02, 0.35}, {0.08, 0.04}, {0.25, 0.01}};
// The share of liars whose worst run gets through every step.
constexpr double kPersistent = 0.3;
constexpr double kGrid = 0.33;

// Vehicles alike in worst run, and in driving to within a tenth or so.
struct Cohort {
  int steps = 0;
  double drives = 0;
  int vehicles = 0;
};

// The first step of the tail. All that got no further than it count alike.
int tail_start(std::span<const WorstRun> fleet) {
  const auto share_through = [&](int step) {
    double all = 0;
    double through = 0;
    for (const WorstRun& run : fleet) {
      all += run.drives;
      through += run.steps > step ? run.drives : 0;
    }
    return through / all;
  };
  int step = 0;
  while (step < kSteps - 1 && share_through(step + 1) >= kTailShare) ++step;
  return step;
}

std::vector<Cohort> cohorts_of(std::span<const WorstRun> fleet, int start) {
  std::map<std::pair<int, long>, int> counts;
  for (const WorstRun& run : fleet) {
    if (run.drives > 0) ++counts[{std::max(run.steps, start), std::lround(4 * std::log2(run.drives))}];
  }
  std::vector<Cohort> cohorts;
  cohorts.reserve(counts.size());
  for (const auto& [key, vehicles] : counts)
    cohorts.push_back({key.first, std::exp2(static_cast<double>(key.second) / 4), vehicles});
  return cohorts;
}

// The chance that the worst run gets through at most `steps`. Honest convictions come at random, at a rate
// that is `budget` at `step`, where its logarithm falls by `slope` for each step. A liar's worst run is the
// worse of that and its lie.
struct Hypothesis {
  double budget;
  double step;
  double slope;
  double bend;
  double liar_share;
  double lie_step;

  double at_most(int steps, double drives) const {
    if (steps >= kSteps) return 1;
    const double lie_ended = (1 - kPersistent) * std::max(steps - lie_step, 0.0) / (kSteps - lie_step);
    const double rate = budget * std::exp(-slope * std::expm1(bend * (steps - step)) / bend);
    return std::exp(-drives * rate) * (1 - liar_share * (1 - lie_ended));
  }

  double log_likelihood(std::span<const Cohort> cohorts, int start) const {
    double sum = 0;
    for (const auto& [steps, drives, vehicles] : cohorts) {
      const double chance = at_most(steps, drives) - (steps > start ? at_most(steps - 1, drives) : 0);
      sum += vehicles * std::log(std::max(chance, 1e-12));
    }
    return sum;
  }
};

}  // namespace

// The median of the posterior, over a grid of tails and of shares of liars.
double step_within(double budget, std::span<const WorstRun> fleet, const TailPrior& prior) {
  const int start = tail_start(fleet);
  const std::vector<Cohort> cohorts = cohorts_of(fleet, start);
  std::vector<std::pair<double, double>> posterior;
  for (int point = 0; point <= 2 * kSteps / kGrid; ++point) {
    const double step = point * kGrid;
    for (int half_sigmas = -5; half_sigmas <= 7; ++half_sigmas) {
      const double sigmas = half_sigmas / 2.0;
      const double slope = prior.slope * std::exp(kSlopeSigma * sigmas);
      const double log_prior = -(std::pow((step - prior.step) / prior.step_sigma, 2) + sigmas * sigmas) / 2;
      for (const double bend : kBends) {
        for (const auto& [share, weight] : kLiarShares) {
          if (share > prior.most_liars) break;
          const Hypothesis hypothesis{budget, step, slope, bend, share, prior.lie_step};
          posterior.emplace_back(log_prior + std::log(weight) + hypothesis.log_likelihood(cohorts, start),
                                 step);
        }
      }
    }
  }
  const double best = std::ranges::max(posterior).first;
  double left = 0;
  for (const auto& [log_chance, step] : posterior) left += std::exp(log_chance - best) / 2;
  return std::ranges::find_if(posterior,
                              [&](const auto& point) { return (left -= std::exp(point.first - best)) <= 0; })
      ->second;
}

}  // namespace harborline::calibrate

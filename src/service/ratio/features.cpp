#include "ratio/features.h"

#include <deque>
#include <string>

#include "ratio/details.h"

namespace harborline::ratio {
namespace {

using namespace sight;

constexpr float kLongestS = 20;

// A verdict before the last moment only adds false flags.
struct Timing {
  std::array<float, 2> lead_s{};  // By which it comes before the limit, for a whole list and a thinned one.
  float most_credit_s = 1.25F;    // It leaves a second to count.
};
constexpr Timing kOfATruck{{-0.15F, -0.75F}};
constexpr Timing kOfAPerson{{0.3F, 0.3F}, 1.75F};  // Nobody denies a phantom at once.

// No span can lower a ratio, or a liar would age a run before it lied.
constexpr auto kOfTheRun = std::to_array<FeatureTraits>({{"age_s", 1},
                                                         {"length_s", 1},
                                                         {"sudden", 1},
                                                         {"family", 0},
                                                         {"own_seconds", 0},
                                                         {"make_known", 0},
                                                         {"make_ghost_tail_s", -1},
                                                         {"make_move_tail_s", -1}});

// The rates after these tell the trees nothing.
constexpr std::array<std::string_view, kLongMoves + 1 - kFirstHabit> kHabitNames{
    "small_ghosts", "long_small_ghosts", "vehicle_ghosts", "long_vehicle_ghosts", "moves", "long_moves"};
constexpr std::size_t kMakeRates = kFirstHabit + kHabitNames.size();

// Of the vehicle's own record. Its brief slips are not among them, since those are free to feign.
constexpr std::array kOwnRates{kMissBehindLower, kMissInPart,   kLongGhosts,
                               kPlaceVariance,   kSizeVariance, kDepthVariance};

std::string_view name_of(std::size_t rate) {
  return rate < kFirstHabit ? kRateNames[rate] : kHabitNames[rate - kFirstHabit];
}

// By how much such a run lasts beyond a moment, on average. A radar has many ghosts, and none that lasts.
float tail_s(float runs, float long_s) {
  constexpr float kRareRuns = 0.003F;
  return long_s / (runs + kRareRuns);
}

// Beside its length, that a run will have lasted by the time of its sender's next report.
float besides_s(const Run& run) { return run.uncounted_s + std::max(interval_s(run) - kReportS, 0.0F); }

std::size_t cues_of(Lie lie) { return lie == Lie::kHidden ? kCueCount : 1; }

std::vector<FeatureTraits> name_features(Lie lie, std::deque<std::string>& names) {
  std::vector<FeatureTraits> traits(kOfTheRun.begin(), kOfTheRun.end());
  for (std::size_t cue = 0; cue < cues_of(lie); ++cue) traits.push_back(kCueTraits[cue].feature);
  std::ranges::copy(details_of(lie), std::back_inserter(traits));
  for (std::size_t rate = 0; rate < kMakeRates; ++rate)
    traits.push_back({names.emplace_back("make_").append(name_of(rate)), -1});
  for (const Rate rate : kOwnRates) traits.push_back({names.emplace_back("own_").append(name_of(rate)), -1});
  return traits;
}

}  // namespace

std::span<const FeatureTraits> traits_of(Lie lie) {
  static std::deque<std::string> names;
  static const auto kTraits = [] {
    std::array<std::vector<FeatureTraits>, kLies> traits;
    for (std::size_t each = 0; each < kLies; ++each)
      traits[each] = name_features(static_cast<Lie>(each), names);
    return traits;
  }();
  return kTraits.at(raw(lie));
}

Features features_of(const Case& weighed) {
  const Rates& rates = weighed.rates;
  const std::array<float, kOfTheRun.size()> of_the_run{
      std::min(weighed.length_s + besides_s(weighed.run), kLongestS),
      std::min(weighed.length_s, kLongestS),
      static_cast<float>(weighed.sudden),
      static_cast<float>(raw(weighed.family)),
      weighed.own[kMoves].samples,
      static_cast<float>(weighed.learnt[kSlips] > 0),
      tail_s(rates[kSmallGhosts] + rates[kVehicleGhosts],
             rates[kLongSmallGhosts] + rates[kLongVehicleGhosts]),
      tail_s(rates[kMoves], rates[kLongMoves])};
  Features features{};
  float* next = std::ranges::copy(of_the_run, features.data()).out;
  next = std::copy_n(weighed.cues.begin(), cues_of(weighed.lie), next);
  next = std::copy_n(weighed.run.details.begin(), details_of(weighed.lie).size(), next);
  next = std::copy_n(rates.begin(), kMakeRates, next);
  // Anyone can feign slips. So a good record counts against a vehicle, and a bad one is only as bad as its
  // make's, if that is known.
  for (const Rate rate : kOwnRates) {
    const Tally& own = weighed.own[rate];
    *next++ = std::min(own.sum / std::max(own.samples, 1.0F),
                       weighed.learnt[rate] > 0 ? 2 * weighed.learnt[rate] : INFINITY);
  }
  return features;
}

float credit_s(Lie lie, Family family, const Run& run) {
  const Timing& promised = lie == Lie::kHidden ? kOfATruck : kOfAPerson;
  const Timing timing = is_promised(lie, family) ? promised : Timing{};
  return std::min(besides_s(run) + timing.lead_s.at(static_cast<std::size_t>(is_thinned(run))),
                  timing.most_credit_s);
}

}  // namespace harborline::ratio

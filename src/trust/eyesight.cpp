#include "trust/eyesight.h"

#include "trust/logarithm.h"

namespace harborline::trust {
namespace {

using fusion::Exposure;
using fusion::Family;
using fusion::Glimpse;
using ByRung = std::array<float, Eyesight::kRungs>;

// The least share that shows, on each rung.
constexpr ByRung kRoundFloors{0.97F, 0.84F, 0.72F, 0.56F, 0.4F};
constexpr ByRung kOverFloors{0.8F, 0.68F, 0.54F, 0.4F, 0};
// Less than this over lower objects earns no blame, however its rung does: one tall van would hide it.
constexpr float kLeastBlamedOverShare = 0.25F;
// A view teaches the first ladder only where the accounts of lower objects agree to within this share.
constexpr float kAgreedShare = 0.15F;

// How much worse than an open view each rung is taken to be before it has samples.
constexpr ByRung kRoundPriors{0, 0.01F, 0.1F, 0.3F, 0.5F};
constexpr ByRung kOverPriors{0.2F, 0.25F, 0.3F, 0.4F, 0.5F};
// In samples. More makes a new region slower to blame, and less likely to trust a view by luck.
constexpr float kExcessPriorSamples = 8;
constexpr float kBlindPriorSamples = 1.3F;
constexpr float kOwnBlindPriorSamples = 50;
constexpr float kOpticsPriorSamples = 4;
constexpr float kOpenPriorSamples = 200;
// A view that fails rarely must not be forgotten between failures.
constexpr float kLadderMemory = 20000;

// The blindness that a rung may have and be blamed in full, and that the next one down may have. More
// catches more liars in broken view, and flags more honest vehicles.
constexpr float kRoundBlind = 0.004F;
constexpr float kNextRoundBlind = 0.07F;
constexpr float kOverBlind = 0.0045F;
constexpr float kNextOverBlind = 0.05F;
// The worst views over lower objects tell soonest whether those hide anything. This is the blindness that
// they may have, for each rung.
constexpr ByRung kWorstOverBlind{0.35F, 0.08F, 0.05F, 0.05F, 0.05F};
constexpr std::size_t kWorstOverRungs = 2;
// How many rungs of the first ladder can earn blame. The smaller an object, the sooner an error in the
// shadows hides it whole.
constexpr std::size_t kBlamedLargeRungs = 3;
constexpr std::size_t kBlamedOtherRungs = 2;

// The excess of misses, in the views that test them, from which each of the optics is taken to be true.
constexpr float kWideShadowsExcess = 0.2F;
constexpr float kPeopleHideExcess = 0.06F;

// Misses in the open count in full until they are this multiple of the model's rate.
constexpr float kToleratedOpenMisses = 3.5F;
// Sensors start to be dim at these multiples of the model's miss rates, and are fully so at kFullyDim times
// those.
constexpr float kDimPedestrians = 2.5F;
constexpr float kDimCars = 1.2F;
constexpr float kFullyDim = 1.5F;
// A miss is a vote where honest sensors miss less often than the first. It makes a witness below the second,
// if no more than the third is the view's doing.
constexpr float kVoteBelowMissRate = 0.4F;
constexpr float kWitnessBelowMissRate = 0.15F;
constexpr float kWitnessBelowExcess = 0.06F;
constexpr float kSteadyBelowExcess = 0.01F;

// Eyesight::kRungs if it is below them all.
std::size_t rung_at(float share, const ByRung& floors) {
  return std::ranges::count_if(floors, [&](float floor) { return share < floor; });
}

bool answerable(const Glimpse& glimpse) {
  return glimpse.family == Family::kLarge || glimpse.band + 1U < fusion::kBandCount;
}

}  // namespace

bool is_open(const Glimpse& glimpse) {
  return glimpse.exposure.flat >= kRoundFloors[0] && glimpse.exposure.test == Exposure::Test::kNone;
}

Eyesight::Eyesight(const SensorModel& model, const OpenMisses& open_misses)
    : model_(&model), open_misses_(open_misses) {
  refresh();
}

Eyesight::Lessons* Eyesight::lessons_of(const Glimpse& glimpse) {
  const Exposure& shown = glimpse.exposure;
  if (shown.test != Exposure::Test::kNone)
    return shown.test == Exposure::Test::kWideShadows ? &wide_shadows_ : &people_hide_;
  const std::size_t round = rung_at(shown.flat, kRoundFloors);
  if (std::max(shown.above, shown.solid) - shown.flat < kAgreedShare)
    return round < kRungs ? &round_[raw(glimpse.family)][round] : nullptr;
  const bool over = glimpse.family != Family::kLarge || shown.above >= kRoundFloors[1];
  return over ? &over_[raw(glimpse.family)][rung_at(shown.solid, kOverFloors)] : nullptr;
}

void Eyesight::note(const Glimpse& glimpse, Outcome outcome) {
  const float missed = outcome == Outcome::kSeen ? 0 : 1;
  if (is_open(glimpse)) open_misses_[raw(glimpse.family)][glimpse.band].add(missed);
  Lessons* lessons = answerable(glimpse) ? lessons_of(glimpse) : nullptr;
  if (lessons == nullptr) return;
  lessons->excess.add(missed - open_rates_[raw(glimpse.family)][glimpse.band], kLadderMemory);
  lessons->blind.add(outcome == Outcome::kBlind ? 1 : 0, kLadderMemory);
}

// A rung is no worse than it is together with those below, so they lend it their samples.
Eyesight::Rungs Eyesight::climb(const Ladder& ladder, const ByRung& priors, float open_blind) {
  Rungs rungs;
  for (std::size_t index = 0; index < kRungs; ++index) {
    Rung& rung = rungs[index];
    Lessons pooled;
    for (const Lessons& lower : std::span(ladder).subspan(index)) {
      pooled.excess += lower.excess;
      pooled.blind += lower.blind;
      rung.excess = std::clamp(pooled.excess.mean(priors[index], kExcessPriorSamples), 0.0F, rung.excess);
      rung.blind = std::min(pooled.blind.mean(priors[index], kBlindPriorSamples), rung.blind);
    }
    rung.blind = std::max(rung.blind, ladder[index].blind.mean(0, kOwnBlindPriorSamples)) - open_blind;
  }
  return rungs;
}

void Eyesight::grade_round(std::size_t family) {
  Rungs& rungs = round_rungs_[family];
  rungs = climb(round_[family], kRoundPriors, round_[family][0].blind.mean(0, kOpenPriorSamples));
  rungs[0] = {0, 0, 1};
  const std::size_t blamed = family == raw(Family::kLarge) ? kBlamedLargeRungs : kBlamedOtherRungs;
  for (std::size_t index = 1; index < blamed; ++index) {
    rungs[index].clarity = std::min({rungs[index - 1].clarity, clarity_at(rungs[index].blind, kRoundBlind),
                                     clarity_at(rungs[index + 1].blind, kNextRoundBlind)});
  }
}

void Eyesight::grade_over(std::size_t family) {
  Rungs& rungs = over_rungs_[family];
  rungs = climb(over_[family], kOverPriors, round_[family][0].blind.mean(0, kOpenPriorSamples));
  if (family != raw(Family::kLarge)) return;
  float clarity = 1;
  for (std::size_t index = 0; index < kRungs; ++index) {
    Rate worst;
    for (const Lessons& lower : std::span(over_[family]).last(kWorstOverRungs + (index < kWorstOverRungs)))
      worst += lower.blind;
    clarity = std::min({clarity, clarity_at(rungs[index].blind, kOverBlind),
                        clarity_at(rungs[std::min(index + 1, kRungs - 1)].blind, kNextOverBlind),
                        clarity_at(worst.mean(0, kExcessPriorSamples), kWorstOverBlind[index])});
    rungs[index].clarity = clarity;
  }
}

void Eyesight::refresh() {
  optics_ = {wide_shadows_.excess.mean(1, kOpticsPriorSamples) > kWideShadowsExcess,
             people_hide_.excess.mean(1, kOpticsPriorSamples) > kPeopleHideExcess};
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band) {
      open_rates_[family][band] =
          open_misses_[family][band].mean(model_->families[family].miss_rate[band], kOpenPriorSamples);
    }
    grade_round(family);
    grade_over(family);
  }
}

float Eyesight::dimness() const {
  const auto excess = [&](Family family, std::size_t band, float from) {
    const float ratio = open_rates_[raw(family)][band] / model_->of(family).miss_rate[band];
    return std::clamp((ratio / from - 1) / (kFullyDim - 1), 0.0F, 1.0F);
  };
  return std::min(excess(Family::kPedestrian, 1, kDimPedestrians),
                  std::max(excess(Family::kCar, 1, kDimCars), excess(Family::kCar, 2, kDimCars)));
}

Eyesight::Rung Eyesight::rung_of(const Glimpse& glimpse, bool height_known) const {
  const auto round = [&](float share) {
    const std::size_t index = rung_at(share, kRoundFloors);
    return index < kRungs ? round_rungs_[raw(glimpse.family)][index] : Rung{};
  };
  const Rung past_all = round(glimpse.exposure.flat);
  if (!height_known) return past_all;
  const Rung over = over_rungs_[raw(glimpse.family)][rung_at(glimpse.exposure.solid, kOverFloors)];
  const Rung past_tall = round(glimpse.family == Family::kLarge ? glimpse.exposure.above : 1);
  return {.excess = std::min(past_all.excess, over.excess + past_tall.excess),
          .clarity = std::max(past_all.clarity, glimpse.exposure.solid < kLeastBlamedOverShare
                                                    ? 0
                                                    : std::min(over.clarity, past_tall.clarity))};
}

MissWorth Eyesight::worth(const Glimpse& glimpse, bool height_known) const {
  const Rung rung = rung_of(glimpse, height_known);
  const float expected = model_->of(glimpse.family).miss_rate[glimpse.band];
  const float in_the_open = std::max(open_rates_[raw(glimpse.family)][glimpse.band], expected);
  const float rate = std::min(in_the_open + rung.excess, 1.0F);
  const float weather = answerable(glimpse) ? clarity_at(in_the_open, kToleratedOpenMisses * expected) : 0;
  return {.miss_rate = rate,
          .clarity = std::min(rung.clarity, weather),
          .surprise = fusion::quantise<std::uint8_t>(rate < kVoteBelowMissRate ? -ln(rate) : 0,
                                                     fusion::kStrengthPerNat),
          .clear = rate < kWitnessBelowMissRate && rung.excess < kWitnessBelowExcess,
          .steady = glimpse.band + 1U < fusion::kBandCount && glimpse.exposure.above >= kRoundFloors[0] &&
                    rung.excess < kSteadyBelowExcess};
}

}  // namespace harborline::trust

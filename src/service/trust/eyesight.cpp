#include "trust/eyesight.h"

#include "base/ramp.h"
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
// A view teaches the first ladder only where the accounts of lower objects agree to within this share.
constexpr float kAgreedShare = 0.15F;

// How much worse than an open view each rung is taken to be before it has samples.
constexpr ByRung kRoundPriors{0, 0.01F, 0.1F, 0.3F, 0.5F};
constexpr ByRung kOverPriors{0.2F, 0.25F, 0.3F, 0.4F, 0.5F};
// In samples. More makes a new region slower to blame, and less likely to trust a view by luck.
constexpr float kExcessPriorSamples = 8;
constexpr float kGradingPriorSamples = 2;
constexpr float kBlindPriorSamples = 30;
constexpr float kOpticsPriorSamples = 4;
constexpr float kOpenPriorSamples = 200;
// A view that fails rarely must not be forgotten between failures.
constexpr float kLadderMemory = 20000;

// What shows over lower objects counts for nothing where such views have this excess of misses, and in full
// from the second. Then the same for what only lower objects hide, which counts for at most the last share.
constexpr float kOverFailsExcess = 0.75F;
constexpr float kOverWorksExcess = 0.03F;
constexpr float kPastFailsExcess = 0.2F;
constexpr float kPastWorksExcess = 0.025F;
constexpr float kMostPastShare = 0.6F;
// Where such views are all but never blind it counts for this much more, if these shares show over the rest.
constexpr float kPeepingShare = 0.35F;
constexpr float kLeastPeep = 0.1F;
constexpr float kFullPeep = 0.25F;
constexpr float kPastUnprovenBlind = 0.008F;
constexpr float kPastProvenBlind = 0.003F;
// Both grow by this for each nat by which half a view over cars is missed less often than usual. Every view
// gains the third for each nat by which half a view round them is.
constexpr float kOverGainPerNat = 0.11F;
constexpr float kUsualOverExcess = 0.1F;
constexpr float kTolerancePerNat = 0.018F;
constexpr float kUsualRoundExcess = 0.2F;
constexpr float kLeastExcess = 0.013F;  // That can be told from none.
// What a view loses for each nat by which its own rung, and broken views at large, are blind more often than
// the last. More flags fewer vehicles whose sensors lose half-hidden objects for seconds.
constexpr float kOwnBlindLoss = 0.04F;
constexpr float kBrokenBlindLoss = 0.03F;
constexpr float kRareBlindness = 0.004F;
// What a view loses unless it is roomy. The smaller an object, the sooner an error in the shadows hides it.
constexpr std::array<float, fusion::kFamilyCount> kCrampedLoss{0.25F, 0.25F, 0.17F, 0.02F};
// The shown shares between which a view's time comes to count in full.
constexpr float kPoorShare = 0.33F;
constexpr float kFairShare = 0.62F;
// The qualities between which one miss comes to count in full against a vehicle's broad Beta.
constexpr float kUnclearQuality = 0.75F;
constexpr float kClearQuality = 0.85F;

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

bool accounts_agree(const Exposure& shown) {
  return std::max(shown.above, shown.solid) - shown.flat < kAgreedShare;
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
  if (accounts_agree(shown)) return round < kRungs ? &round_[raw(glimpse.family)][round] : nullptr;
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
Eyesight::Rungs Eyesight::climb(const Ladder& ladder, const ByRung& priors) {
  Rungs rungs;
  for (std::size_t index = 0; index < kRungs; ++index) {
    Rung& rung = rungs[index];
    Rate pooled;
    for (const Lessons& lower : std::span(ladder).subspan(index)) {
      pooled += lower.excess;
      rung.excess = std::clamp(pooled.mean(priors[index], kExcessPriorSamples), 0.0F, rung.excess);
    }
    rung.doubt = kOwnBlindLoss * ln(1 + ladder[index].blind.mean(0, kBlindPriorSamples) / kRareBlindness);
  }
  return rungs;
}

Eyesight::Grading Eyesight::grade(std::size_t family) const {
  const auto mean = [](const Ladder& ladder, Rate Lessons::*rate, std::size_t first, std::size_t last,
                       float prior) {
    Rate pooled;
    for (std::size_t index = first; index <= last; ++index) pooled += ladder[index].*rate;
    return std::max(pooled.mean(prior, kGradingPriorSamples), 0.0F);
  };
  const auto over_excess = [&](std::size_t first, std::size_t last) {
    return mean(over_[family], &Lessons::excess, first, last, kOverPriors[3]);
  };
  const float round_excess = mean(round_[family], &Lessons::excess, 2, 4, kRoundPriors[3]);
  const float broken_blind = mean(round_[family], &Lessons::blind, 1, 3, kRoundPriors[2]);
  Grading grading{.tolerance = kTolerancePerNat * ln(kUsualRoundExcess / (round_excess + kLeastExcess)),
                  .broken = kCrampedLoss[family] + kBrokenBlindLoss * ln(1 + broken_blind / kRareBlindness)};
  if (family != raw(Family::kLarge)) return grading;
  const float half_over = std::min(over_excess(2, 2), over_excess(2, 4));
  const float gain = 1 + kOverGainPerNat * ln(kUsualOverExcess / (half_over + kLeastExcess));
  grading.over = gain * ramp(std::min(over_excess(0, 2), half_over), kOverFailsExcess, kOverWorksExcess);
  const float past_blind = mean(over_[family], &Lessons::blind, 3, 4, kOverPriors[3]);
  grading.past = grading.over * kMostPastShare * ramp(over_excess(3, 4), kPastFailsExcess, kPastWorksExcess);
  grading.peeping = grading.over * kPeepingShare * ramp(past_blind, kPastUnprovenBlind, kPastProvenBlind);
  return grading;
}

void Eyesight::refresh() {
  optics_ = {wide_shadows_.excess.mean(1, kOpticsPriorSamples) > kWideShadowsExcess,
             people_hide_.excess.mean(1, kOpticsPriorSamples) > kPeopleHideExcess};
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band) {
      open_rates_[family][band] =
          open_misses_[family][band].mean(model_->families[family].miss_rate[band], kOpenPriorSamples);
    }
    round_rungs_[family] = climb(round_[family], kRoundPriors);
    round_rungs_[family][0].excess = 0;
    over_rungs_[family] = climb(over_[family], kOverPriors);
    gradings_[family] = grade(family);
  }
}

float Eyesight::dimness() const {
  const auto excess = [&](Family family, std::size_t band, float from) {
    const float ratio = open_rates_[raw(family)][band] / model_->of(family).miss_rate[band];
    return ramp(ratio, from, kFullyDim * from);
  };
  return std::min(excess(Family::kPedestrian, 1, kDimPedestrians),
                  std::max(excess(Family::kCar, 1, kDimCars), excess(Family::kCar, 2, kDimCars)));
}

Eyesight::Rung Eyesight::rung_of(const Glimpse& glimpse, bool height_known) const {
  const Exposure& shown = glimpse.exposure;
  const auto round = [&](float share) {
    const std::size_t index = rung_at(share, kRoundFloors);
    const Rungs& rungs = round_rungs_[raw(glimpse.family)];
    return index < kRungs ? rungs[index] : Rung{.doubt = rungs.back().doubt};
  };
  const Rung past_all = round(shown.flat);
  if (!height_known) return past_all;
  const Rung over = over_rungs_[raw(glimpse.family)][rung_at(shown.solid, kOverFloors)];
  const Rung past_tall = round(glimpse.family == Family::kLarge ? shown.above : 1);
  const bool mostly_free = shown.flat >= kRoundFloors[2];
  const float doubt = mostly_free ? std::min(past_all.doubt, over.doubt) : over.doubt;
  return {std::min(past_all.excess, over.excess + past_tall.excess),
          accounts_agree(shown) ? past_all.doubt : doubt};
}

float Eyesight::shown_share(const Glimpse& glimpse, bool height_known) const {
  const Exposure& shown = glimpse.exposure;
  const Grading& grading = gradings_[raw(glimpse.family)];
  if (!height_known) return shown.flat + grading.tolerance;
  const float over = std::max(std::min(shown.solid, shown.above) - shown.flat, 0.0F);
  const float past = std::max(shown.above - shown.flat - over, 0.0F);
  const float past_gain = grading.past + grading.peeping * ramp(shown.solid, kLeastPeep, kFullPeep);
  return std::min(shown.flat + grading.over * over + past_gain * past, shown.above) + grading.tolerance;
}

MissWorth Eyesight::worth(const Glimpse& glimpse, bool height_known) const {
  const Rung rung = rung_of(glimpse, height_known);
  const float expected = model_->of(glimpse.family).miss_rate[glimpse.band];
  const float in_the_open = std::max(open_rates_[raw(glimpse.family)][glimpse.band], expected);
  const float rate = std::min(in_the_open + rung.excess, 1.0F);
  const float weather = answerable(glimpse) ? clarity_at(in_the_open, kToleratedOpenMisses * expected) : 0;
  const float share = weather * shown_share(glimpse, height_known);
  const float quality =
      share - rung.doubt - (glimpse.exposure.roomy ? 0 : gradings_[raw(glimpse.family)].broken);
  return {.miss_rate = rate,
          .quality = quality,
          .pace = ramp(share, kPoorShare, kFairShare),
          .clarity = ramp(quality, kUnclearQuality, kClearQuality),
          .surprise = fusion::quantise<std::uint8_t>(rate < kVoteBelowMissRate ? -ln(rate) : 0,
                                                     fusion::kStrengthPerNat),
          .clear = rate < kWitnessBelowMissRate && rung.excess < kWitnessBelowExcess,
          .steady = glimpse.band + 1U < fusion::kBandCount && glimpse.exposure.above >= kRoundFloors[0] &&
                    rung.excess < kSteadyBelowExcess};
}

}  // namespace harborline::trust

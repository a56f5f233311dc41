#include "trust/conditions.h"

#include "trust/logarithm.h"

namespace harborline::trust {
namespace {

using fusion::Family;
using fusion::Sight;

// In samples. More is steadier, and slower to notice fog.
constexpr float kMemory = 3000;

// What a region believes of each kind of sight before it has samples. Only an open or mostly open view is
// taken on trust: the others must earn their worth.
struct SightPrior {
  float miss_rate;  // If above the model's.
  float miss_samples;
  float blind_rate;
  float blind_samples;
  float least_flicker;  // The miss rate that judgement allows for, however low the measured one.
  // Misses count in full until they, and the blind ones, are these multiples of the model's miss rate.
  float tolerated_misses;
  float tolerated_blindness;
};
constexpr std::array<SightPrior, fusion::kSightCount> kSightPriors{{{0, 200, 0, 500, 0, 3.5F, 0.5F},
                                                                    {0, 80, 0, 200, 0.045F, 3.5F, 0.5F},
                                                                    {0.05F, 10, 0.1F, 1, 0.05F, 3.5F, 0.25F},
                                                                    {0.2F, 2, 0.25F, 1, 0.05F, 3.5F, 0.4F},
                                                                    {0.2F, 3, 0.3F, 1, 0.06F, 2, 0.3F},
                                                                    {0.2F, 3, 0.3F, 1, 0.06F, 1.75F, 0.2F},
                                                                    {0.5F, 4, 0.5F, 1, 0.06F, 1.25F, 0.08F},
                                                                    {0.5F, 6, 0, 1, 1, 0, 0}}};

// Some objects flicker even in the open, so only near, large ones get no allowance for it.
float least_flicker(Family family, std::uint8_t band) {
  constexpr std::array<float, fusion::kBandCount> kOfLarge{0, 0, 0.033F, 0.05F};
  constexpr std::array<float, fusion::kBandCount> kOfSmaller{0.033F, 0.033F, 0.06F, 0.06F};
  return (family == Family::kLarge ? kOfLarge : kOfSmaller)[band];
}

// Where boxes are guessed from classes, one odd van makes a poor view blind, so less blindness is tolerated.
constexpr float kGuessworkStrictness = 4;

// The smaller an object, the sooner an error in the shadows hides it whole, so the better its view must be.
bool answerable(Family family, std::size_t band, Sight sight) {
  const bool farthest = band + 1 == fusion::kBandCount;
  if (family == Family::kLarge) return sight < (farthest ? Sight::kMiddle : Sight::kPartial);
  if (farthest) return false;
  return sight == Sight::kOpen ||
         (family == Family::kCar && band < 2 && (sight == Sight::kMostly || sight == Sight::kOver));
}

// A miss is a vote where honest sensors miss less often than the first, and makes a witness below the second.
constexpr float kVoteBelowMissRate = 0.4F;
constexpr float kWitnessBelowMissRate = 0.15F;

// The share of looks at which honest sensors are taken to call a vehicle a person, or the reverse.
constexpr float kEverydayMislabelRate = 0.004F;
constexpr float kLabelPriorSamples = 1000;
// The same for misses of vehicles in open view: one blind look in a thousand calls for a limit of 2.4 s.
constexpr float kMissLimitPerRootBlindS = 75;
constexpr float kTimelyMissLimitS = 2.5F;
constexpr float kMissLimitPerBlindS = 900;
constexpr float kLongMissPriorSamples = 1500;
constexpr float kGhostPriorSamples = 200;
// A ghost is long from this share of its limit. Where long ones are commoner than tolerated, limits grow:
// first as the square root of the excess, while that still catches in time, and then in step with it.
constexpr float kLongGhostShare = 0.45F;
constexpr float kToleratedLongGhostsPerS = 1.0F / 200;
constexpr float kGhostPriorS = 800;
constexpr float kTimelyGhostStretch = 1.35F;
constexpr float kGhostExcessPerStretch = 2;
constexpr float kGhostMemoryS = 20000;
constexpr float kOffsetPriorSamples = 100;

// 1 up to the tolerated rate, and 0 from twice that. An excess may be a few views that fail for as long as
// they last, so the fall is steep.
float clarity_at(float rate, float tolerated) {
  return rate >= 2 * tolerated ? 0 : std::min(2 - rate / tolerated, 1.0F);
}

constexpr float fourth_power(float value) { return fusion::square(fusion::square(value)); }

// Of a normal error with a sigma of 1.
constexpr float kEighthMomentOnLine = 105;
constexpr float kEighthMomentOnPlane = 384;

// The sigma that gives these eighth powers. It grows with a heavy tail, which is what flags honest vehicles.
float tail_sigma(const Rate& powers, float normal_moment, float expected) {
  const float prior = normal_moment * fourth_power(expected * expected);
  const float moment = std::max(powers.mean(prior, kOffsetPriorSamples), prior);
  return std::sqrt(std::sqrt(std::sqrt(moment / normal_moment)));
}

}  // namespace

Conditions::Conditions(const SensorModel& model) : model_(&model) { refresh(); }

void Conditions::note_look(Family family, const fusion::Glimpse& glimpse, bool missed) {
  misses_[cell(family, glimpse)].add(missed, kMemory);
  blind_[raw(family)][raw(glimpse.sight)].add(0, kMemory);
}

void Conditions::note_blindness(Family family, Sight sight, float samples) {
  blind_[raw(family)][raw(sight)].total += samples;
}

void Conditions::note_connected(bool missed) { connected_.add(missed, kMemory); }

void Conditions::note_box(bool measured) { unmeasured_.add(measured ? 0 : 1, kMemory); }

void Conditions::note_offset(Family family, float squared_m) {
  offsets_[raw(family)].add(fourth_power(squared_m), kMemory);
}

void Conditions::note_size(Family family, float error) {
  sizes_[raw(family)].add(fourth_power(error * error), kMemory);
}

void Conditions::note_label(Family family, bool wrong) { labels_[raw(family)].add(wrong, kMemory); }

void Conditions::note_ghost(bool returned, bool lasted) {
  ghost_returns_.add(returned, kMemory);
  long_ghosts_.total += lasted ? 1 : 0;
}

bool Conditions::is_long_ghost(float run_s) const {
  return run_s >= kLongGhostShare * model_->of(Family::kPedestrian).ghost_limit_s;
}

// At any range that is surely in reach.
float Conditions::pooled_miss_rate(Family family, Sight sight, float prior, float prior_samples) const {
  Rate pooled;
  for (std::uint8_t band = 0; band + 1U < fusion::kBandCount; ++band) {
    pooled += misses_[cell(family, {.sight = sight, .band = band})];
  }
  return pooled.mean(prior, prior_samples);
}

MissWorth Conditions::worth_of(Family family, const fusion::Glimpse& glimpse) const {
  const Sight sight = glimpse.sight;
  const SightPrior& prior = kSightPriors[raw(sight)];
  const float expected = model_->of(family).miss_rate[glimpse.band];
  const float prior_rate = std::max(prior.miss_rate, expected);
  const float rate =
      std::clamp(misses_[cell(family, glimpse)].mean(prior_rate, prior.miss_samples), expected, 1.0F);
  MissWorth worth{.miss_rate = std::max({rate, prior.least_flicker, least_flicker(family, glimpse.band)}),
                  .surprise = fusion::quantise<std::uint8_t>(rate < kVoteBelowMissRate ? -ln(rate) : 0,
                                                             fusion::kStrengthPerNat),
                  .clear = rate < kWitnessBelowMissRate && sight != Sight::kPartial};
  if (!answerable(family, glimpse.band, sight)) return worth;
  // Close by, a few metres of a guessed length hide a whole truck.
  if (sight == Sight::kBeside && glimpse.band == 0 && unmeasured_.mean(0, 1) > 0.5F) return worth;

  // The rarer kinds of sight have too few samples to be judged band by band.
  const float judged =
      sight < Sight::kBeside ? rate : pooled_miss_rate(family, sight, prior_rate, prior.miss_samples);
  Rate blindness = blind_[raw(family)][raw(sight)];
  // The shape of shadows is the same for every object, and cars show it soonest.
  if (sight == Sight::kBeside && family == Family::kLarge) blindness += blind_[raw(Family::kCar)][raw(sight)];
  const float blind = blindness.mean(prior.blind_rate, prior.blind_samples);
  const float guesswork = sight < Sight::kBeside ? 0 : kGuessworkStrictness * unmeasured_.mean(0, 1);
  worth.clarity = std::min(clarity_at(judged, prior.tolerated_misses * expected),
                           clarity_at(blind * (1 + guesswork), prior.tolerated_blindness * expected));
  return worth;
}

void Conditions::refresh() {
  if (long_ghosts_.samples > kGhostMemoryS) long_ghosts_ = {long_ghosts_.samples / 2, long_ghosts_.total / 2};
  Rate long_misses = blind_[raw(Family::kCar)][raw(Sight::kOpen)];
  long_misses += blind_[raw(Family::kLarge)][raw(Sight::kOpen)];
  const float blind = long_misses.mean(0, kLongMissPriorSamples);
  least_miss_limit_s_ = std::max(std::min(kMissLimitPerRootBlindS * std::sqrt(blind), kTimelyMissLimitS),
                                 kMissLimitPerBlindS * blind);
  const float excess = long_ghosts_.mean(0, kGhostPriorS) / kToleratedLongGhostsPerS;
  ghost_stretch_ =
      std::max(std::clamp(std::sqrt(excess), 1.0F, kTimelyGhostStretch), excess / kGhostExcessPerStretch);
  for (std::size_t index = 0; index < kCells; ++index) {
    const fusion::Glimpse glimpse{
        .sight = static_cast<Sight>(index % fusion::kSightCount),
        .band = static_cast<std::uint8_t>(index / fusion::kSightCount % fusion::kBandCount)};
    worth_[index] = worth_of(static_cast<Family>(index / fusion::kSightCount / fusion::kBandCount), glimpse);
  }
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    position_sigma_m_[family] = tail_sigma(offsets_[family], kEighthMomentOnPlane, model_->position_sigma_m);
    size_sigma_[family] = tail_sigma(sizes_[family], kEighthMomentOnLine, model_->size_sigma);
  }
}

bool Conditions::connected_are_listed() const { return connected_.mean(0.5F, 4) < kVoteBelowMissRate; }

float Conditions::reclassify_clarity(Family family) const {
  return clarity_at(labels_[raw(family)].mean(0, kLabelPriorSamples), kEverydayMislabelRate);
}

float Conditions::ghost_return_nats() const {
  const float expected = model_->ghost_recurrence;
  return -ln(std::clamp(ghost_returns_.mean(expected, kGhostPriorSamples), expected, 1.0F));
}

}  // namespace harborline::trust

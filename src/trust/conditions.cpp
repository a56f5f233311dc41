#include "trust/conditions.h"

#include "trust/logarithm.h"

namespace harborline::trust {
namespace {

using fusion::Family;
using fusion::Sight;

// In samples. More is steadier, and slower to notice fog.
constexpr float kMemory = 3000;

// What a region believes of each kind of sight before it has samples. Only an open or mostly open view has
// the model's rate: the others must earn their worth.
struct SightPrior {
  float least_miss_rate;
  float samples;
};
constexpr std::array<SightPrior, fusion::kSightCount> kSightPriors{
    {{0, 100}, {0, 40}, {0.5F, 4}, {0.5F, 6}, {0.5F, 6}}};

// A miss is a vote where honest sensors miss less often than the first, and makes a witness below the second.
constexpr float kVoteBelowMissRate = 0.4F;
constexpr float kWitnessBelowMissRate = 0.15F;

// The shares of looks at which honest sensors are taken to give a wrong size or family.
constexpr float kEverydayMislabelRate = 0.01F;
constexpr float kLabelPriorSamples = 100;
constexpr float kGhostPriorSamples = 200;
constexpr float kOffsetPriorSamples = 50;

// 1 while errors are as rare as expected, and falling as they grow common.
float clarity_at(float rate, float expected) {
  return fusion::square(std::min(ln(std::clamp(rate, expected, 1.0F)) / ln(expected), 1.0F));
}

}  // namespace

Conditions::Conditions(const SensorModel& model) : model_(&model) { refresh(); }

void Conditions::note_look(Family family, const fusion::Glimpse& glimpse, bool missed) {
  misses_[cell(family, glimpse)].add(missed, kMemory);
}

void Conditions::note_connected(bool missed) { connected_.add(missed, kMemory); }

void Conditions::note_offset(Family family, float squared_m) {
  offsets_[raw(family)].add(squared_m, kMemory);
}

void Conditions::note_label(Family family, Family called, bool resized) {
  resizes_[raw(family)].add(resized, kMemory);
  for (std::size_t other = 0; other < fusion::kFamilyCount; ++other) {
    labels_[raw(family)][other].add(other == raw(called), kMemory);
  }
}

void Conditions::note_ghost(bool returned) { ghost_returns_.add(returned, kMemory); }

void Conditions::refresh() {
  for (std::size_t index = 0; index < kCells; ++index) {
    const std::size_t sight = index % fusion::kSightCount;
    const std::size_t band = index / fusion::kSightCount % fusion::kBandCount;
    const float expected = model_->families[index / fusion::kSightCount / fusion::kBandCount].miss_rate[band];
    const SightPrior& prior = kSightPriors[sight];
    const float rate = std::clamp(
        misses_[index].mean(std::max(prior.least_miss_rate, expected), prior.samples), expected, 1.0F);
    const bool partial = sight == raw(Sight::kPartial);
    const bool votes = rate < kVoteBelowMissRate;
    worth_[index] = {
        .clarity = votes && !partial ? clarity_at(rate, expected) : 0,
        .surprise = fusion::quantise<std::uint8_t>(votes ? -ln(rate) : 0, fusion::kStrengthPerNat),
        .clear = rate < kWitnessBelowMissRate && !partial};
  }
  const float expected = model_->position_sigma_m;
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    const float variance = offsets_[family].mean(2 * fusion::square(expected), kOffsetPriorSamples) / 2;
    position_sigma_m_[family] = std::sqrt(std::max(variance, fusion::square(expected)));
  }
}

bool Conditions::connected_are_listed() const { return connected_.mean(0.5F, 4) < kVoteBelowMissRate; }

float Conditions::resize_clarity(Family family) const {
  return clarity_at(resizes_[raw(family)].mean(0, kLabelPriorSamples), kEverydayMislabelRate);
}

float Conditions::reclassify_clarity(Family family, Family called) const {
  return clarity_at(labels_[raw(family)][raw(called)].mean(0, kLabelPriorSamples), kEverydayMislabelRate);
}

float Conditions::ghost_return_nats() const {
  const float expected = model_->ghost_recurrence;
  return -ln(std::clamp(ghost_returns_.mean(expected, kGhostPriorSamples), expected, 1.0F));
}

}  // namespace harborline::trust

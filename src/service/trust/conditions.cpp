#include "trust/conditions.h"

#include "trust/logarithm.h"

namespace harborline::trust {
namespace {

using fusion::Family;

// Vehicles are taken to list each other while they miss each other in the open less often than this.
constexpr float kListedBelowMissRate = 0.4F;
// The share of looks at which honest sensors are taken to call a vehicle a person, or the reverse.
constexpr float kEverydayMislabelRate = 0.004F;
constexpr float kLabelPriorSamples = 1000;
// The same for misses in open view: one blind look in a thousand calls for a limit of 2.4 s.
constexpr float kMissLimitPerRootBlindS = 75;
constexpr float kTimelyMissLimitS = 2.5F;
constexpr float kMissLimitPerBlindS = 900;
constexpr float kLongMissPriorSamples = 1500;
constexpr float kGhostPriorSamples = 200;
// A ghost is long from this share of its limit. Where long ones are commoner than tolerated, limits grow:
// first as the square root of the excess, while that still catches in time, and then in step with it.
constexpr float kLongGhostShare = 0.4F;
constexpr float kToleratedLongGhostsPerS = 1.0F / 200;
constexpr float kGhostPriorS = 800;
constexpr float kTimelyGhostStretch = 1.2F;
constexpr float kGhostExcessPerStretch = 2;
constexpr float kGhostMemoryS = 20000;
// For sensors that are fully dim. More flags fewer of a research-grade fleet, and catches later in fog.
constexpr float kDimStretch = 4;
constexpr float kOffsetPriorSamples = 100;

// The layout has eight kinds of sight. The first is the open one, and the rest are left empty.
struct SavedSights {
  using BySight = std::array<Rate, 8>;
  Eyesight::ByFamily<std::array<BySight, fusion::kBandCount>> misses{};
  Eyesight::ByFamily<BySight> blind{};

  void fields(auto& io) { io(misses, blind); }
};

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

Conditions::Conditions(const SensorModel& model) : model_(&model), eyesight_(model) { refresh(); }

void Conditions::note_connected(bool missed) { connected_.add(missed); }

void Conditions::note_offset(Family family, float squared_m) {
  offsets_[raw(family)].add(fourth_power(squared_m));
}

void Conditions::note_size(Family family, float error) {
  sizes_[raw(family)].add(fourth_power(error * error));
}

void Conditions::note_label(Family family, bool wrong) { labels_[raw(family)].add(wrong); }

void Conditions::note_ghost(bool returned, bool lasted) {
  ghost_returns_.add(returned);
  long_ghosts_.total += lasted ? 1 : 0;
}

bool Conditions::is_long_ghost(float run_s) const {
  return run_s >= kLongGhostShare * model_->of(Family::kPedestrian).ghost_limit_s;
}

void Conditions::write(Writer& writer) const {
  SavedSights sights;
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band)
      sights.misses[family][band][0] = eyesight_.open_misses()[family][band];
  }
  sights.blind[raw(Family::kCar)][0] = blind_[0];
  sights.blind[raw(Family::kPedestrian)][0] = blind_[1];
  writer(sights, connected_, Rate{}, offsets_, sizes_, labels_, ghost_returns_, long_ghosts_);
}

void Conditions::read(Reader& reader) {
  SavedSights sights;
  Rate unused;
  reader(sights, connected_, unused, offsets_, sizes_, labels_, ghost_returns_, long_ghosts_);
  Eyesight::OpenMisses open_misses;
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band)
      open_misses[family][band] = sights.misses[family][band][0];
    blind_[is_small(static_cast<Family>(family))] += sights.blind[family][0];
  }
  eyesight_ = Eyesight(*model_, open_misses);
}

void Conditions::refresh() {
  if (long_ghosts_.samples > kGhostMemoryS) long_ghosts_ = {long_ghosts_.samples / 2, long_ghosts_.total / 2};
  eyesight_.refresh();
  stretch_ = std::lerp(1.0F, kDimStretch, eyesight_.dimness());
  std::ranges::transform(blind_, least_miss_limit_s_.begin(), [](const Rate& looks) {
    const float blind = looks.mean(0, kLongMissPriorSamples);
    return std::max(std::min(kMissLimitPerRootBlindS * std::sqrt(blind), kTimelyMissLimitS),
                    kMissLimitPerBlindS * blind);
  });
  const float excess = long_ghosts_.mean(0, kGhostPriorS) / kToleratedLongGhostsPerS;
  ghost_stretch_ =
      std::max(std::clamp(std::sqrt(excess), 1.0F, kTimelyGhostStretch), excess / kGhostExcessPerStretch);
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    position_sigma_m_[family] = tail_sigma(offsets_[family], kEighthMomentOnPlane, model_->position_sigma_m);
    size_sigma_[family] = tail_sigma(sizes_[family], kEighthMomentOnLine, model_->size_sigma);
  }
}

float Conditions::coarseness() const {
  const float miss_s = std::max(model_->of(Family::kCar).miss_limit_s[0], least_miss_limit_s(Family::kCar));
  const float ghost_s = model_->of(Family::kPedestrian).ghost_limit_s * ghost_stretch_;
  return std::max({miss_s / kTimelyLimitS, ghost_s / kTimelyLimitS, stretch_});
}

bool Conditions::connected_are_listed() const { return connected_.mean(0.5F, 4) < kListedBelowMissRate; }

float Conditions::reclassify_clarity(Family family) const {
  return clarity_at(labels_[raw(family)].mean(0, kLabelPriorSamples), kEverydayMislabelRate);
}

float Conditions::ghost_return_nats() const {
  const float expected = model_->ghost_recurrence;
  return -ln(std::clamp(ghost_returns_.mean(expected, kGhostPriorSamples), expected, 1.0F));
}

}  // namespace harborline::trust

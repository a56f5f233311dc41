#include "variants/pooled.h"

#include <utility>

#include "trust/two_tier.h"

namespace harborline::variants {
namespace {

constexpr float kVehicleBias = 4;
constexpr float kTrackBias = 1;
constexpr float kNegativeBelow = 0.4F;
constexpr float kDecayS = 10;
// A newcomer's mean starts at a half, so it is held to the threshold only once it has this much evidence.
constexpr float kLeastEvidence = 200;

}  // namespace

void Beta::decay(float elapsed_s) {
  gained_alpha *= 1 - elapsed_s / kDecayS;
  gained_beta *= 1 - elapsed_s / kDecayS;
}

void Beta::observe(float value, float confidence, float negativity_bias) {
  const float bias = value < kNegativeBelow ? negativity_bias : 1;
  gained_alpha += confidence * value * bias / (bias + 1);
  gained_beta += confidence * (1 - value) * bias * bias / (bias + 1);
}

// MATE updates a track once a frame from every vehicle. Here each voter's look brings its share of that.
const Beta& Pooled::update_track(const trust::Look& look, float own_weight, float step_s) {
  if (tracks_.size() <= look.slot) tracks_.resize(look.slot + 1);
  auto& [id, track] = tracks_[look.slot];
  if (std::exchange(id, look.track) != look.track) track = {};
  const float share = 1 / static_cast<float>(1 + look.others.seen + look.others.missed);
  track.decay(step_s * share);
  track.observe(1, share * static_cast<float>(look.others.seen_weight) / fusion::kFullWeight, kTrackBias);
  track.observe(0, share * static_cast<float>(look.others.missed_weight) / fusion::kFullWeight, kTrackBias);
  track.observe(look.finding == trust::Finding::kMissed ? 0 : 1, share * own_weight, kTrackBias);
  return track;
}

void Pooled::examine(const trust::Examination& examination, trust::Dossier& dossier,
                     std::vector<trust::Conviction>& /*convictions*/) {
  const float step_s = trust::step_of(examination);
  Beta vehicle{dossier.broad.agreed, dossier.broad.disagreed};
  vehicle.decay(step_s);
  const float own_weight = vehicle.mean();
  for (const trust::Look& look : examination.looks) {
    const bool missed = look.finding == trust::Finding::kMissed;
    if (missed ? look.clarity == 0 : look.claim < 0) continue;
    const Beta& track = update_track(look, own_weight, step_s);
    // MATE knows only matches and misses. A moved object is taken for a miss, which favours it.
    const bool matched = !missed && look.finding != trust::Finding::kMoved;
    vehicle.observe(matched ? track.mean() : 1 - track.mean(), 1 - 2 * track.deviation(), kVehicleBias);
  }
  dossier.broad = {vehicle.gained_alpha, vehicle.gained_beta};
  if (vehicle.gained_alpha + vehicle.gained_beta < kLeastEvidence) return;
  dossier.trust = vehicle.mean() < threshold_ ? trust::kFlaggedTrust : vehicle.mean();
}

}  // namespace harborline::variants

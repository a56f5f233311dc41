#include "calibrate/sweep.h"

namespace harborline::calibrate {
namespace {

constexpr double kStepsToDouble = 3;
constexpr double kNatsPerStep = 0.8;

void reach(double step, std::uint8_t& steps) {
  steps = static_cast<std::uint8_t>(std::clamp<double>(std::floor(step) + 1, steps, kSteps));
}

}  // namespace

float limit_at(double step, float model_limit_s) {
  return model_limit_s * static_cast<float>(std::exp2((step - kModelsStep) / kStepsToDouble));
}

double step_of_limit(float limit_s, float model_limit_s) {
  return kModelsStep + kStepsToDouble * std::log2(limit_s / model_limit_s);
}

float bar_at(double step, float model_bar_nats) {
  return model_bar_nats + static_cast<float>(kNatsPerStep * (step - kModelsStep));
}

void Sweep::note(const Identity& sender, const judge::Scales& scales, const judge::Dossier& dossier) {
  Reached& reached = [&]() -> Reached& {
    const std::scoped_lock lock(finding_);
    return vehicles_[sender.vehicle];
  }();
  reached.make = sender.make;
  reached.driven_s += scales.step_s;
  for (const judge::Pair& pair : dossier.pairs) {
    if (pair.quiet_s > 0 || pair.strength == 0) continue;
    const bool hidden = pair.lie == judge::Lie::kHidden;
    if (const float strength = hidden ? scales.plain_strength(pair) : pair.strength; strength >= 1)
      reach(step_of_limit(pair.limits() * std::min(strength / judge::kHorizon, 1.0F), 1),
            reached.limit[raw(pair.lie)][raw(pair.family)]);
    if (!hidden || pair.limits() < 1) continue;
    for (int step = 0; step < kSteps && pair.run.odds > 0 && limit_at(step, 1) <= pair.limits(); ++step)
      reach(kModelsStep + judge::kNatsPerStrength * std::log(pair.run.odds) / kNatsPerStep,
            reached.bar[raw(pair.family)][step]);
  }
}

std::vector<Reached> Sweep::reached_by(MakeId make) const {
  std::vector<Reached> all;
  for (const auto& [id, reached] : vehicles_) {
    if (reached.make == make) all.push_back(reached);
  }
  return all;
}

}  // namespace harborline::calibrate

#include "calibrate/sweep.h"

namespace harborline::calibrate {
namespace {

constexpr double kStepsToDouble = 3;
constexpr double kHarshestNats = 2;
constexpr double kNatsPerStep = 0.5;
constexpr float kNearPairM = 2 * trust::kPairGateM;
constexpr float kFastestObjectMps = 30;

// The judge's own update, on a dossier that nothing else reads.
void update(const trust::Examination& examination, const trust::Findings& findings,
            const trust::Scales& scales, trust::Dossier& dossier, auto on_conviction) {
  if (findings.against.empty() && dossier.pairs.empty()) return;
  for (const trust::Charge& charge : trust::update_pairs(examination, findings, scales, dossier)) {
    // No threshold here governs the accounts for lies told in pieces.
    if (dossier.pairs[charge.pair].returns < 1) on_conviction(dossier.pairs[charge.pair]);
  }
}

}  // namespace

float limit_at(double step, float model_limit_s) {
  return model_limit_s * static_cast<float>(std::exp2((step - kModelsStep) / kStepsToDouble));
}

float clear_nats_at(double step) { return static_cast<float>(kHarshestNats + kNatsPerStep * step); }

double step_of_clear_nats(float nats) { return (nats - kHarshestNats) / kNatsPerStep; }

Sweep::Sweep(const trust::SensorModel& model) {
  for (int step = 0; step < kSteps; ++step) {
    models_[step] = model;
    for (auto& [id, make] : models_[step].makes) {
      for (auto& limits_s : make.limits_s)
        for (float& limit_s : limits_s) limit_s = limit_at(step, limit_s);
    }
  }
}

void Sweep::judge(trust::Examination examination, const trust::Findings& findings,
                  const trust::Scales& scales) {
  Vehicle& vehicle = [&]() -> Vehicle& {
    const std::scoped_lock lock(finding_);
    return vehicles_[examination.sender.vehicle];
  }();
  Reached& reached = vehicle.reached;
  reached.make = examination.sender.make;
  reached.driven_s += scales.step_s;
  // Each pair searches the looks for its object, at every step, and the harshest steps have every pair.
  std::vector<trust::Look> near;
  std::ranges::copy_if(examination.looks, std::back_inserter(near), [&](const trust::Look& look) {
    const auto is_near = [&](const trust::Pair& pair) {
      return norm_squared(look.reference.position - pair.position) <
             square(kNearPairM + kFastestObjectMps * examination.elapsed_s);
    };
    return std::ranges::any_of(vehicle.by_limit[0].pairs, is_near) ||
           std::ranges::any_of(vehicle.by_clear_nats[0].pairs, is_near);
  });
  examination.looks = near;

  trust::Findings misses;
  for (int step = 0; step < kSteps; ++step) {
    const auto pass = [step](std::uint8_t& steps) { steps = std::max<std::uint8_t>(steps, step + 1); };
    update(examination, findings, {scales.step_s, models_[step].of(reached.make), scales.rates},
           vehicle.by_limit[step],
           [&](const trust::Pair& pair) { pass(reached.limit[raw(pair.lie)][raw(pair.family)]); });

    misses.against.clear();
    for (trust::Finding miss : findings.against) {
      miss.strength *= scales.model.clear_nats[raw(miss.family)] / clear_nats_at(step);
      if (miss.lie == trust::Lie::kHidden && miss.strength >= trust::kWeakestMiss)
        misses.against.push_back(miss);
    }
    update(examination, misses, scales, vehicle.by_clear_nats[step],
           [&](const trust::Pair& pair) { pass(reached.clear_nats[raw(pair.family)]); });
  }
}

std::vector<Reached> Sweep::reached_by(MakeId make) const {
  std::vector<Reached> all;
  for (const auto& [id, vehicle] : vehicles_) {
    if (vehicle.reached.make == make) all.push_back(vehicle.reached);
  }
  return all;
}

}  // namespace harborline::calibrate

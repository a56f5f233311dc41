#include "fit/runs.h"

#include <absl/container/flat_hash_map.h>

#include <regex>

#include "replay/replay.h"
#include "trust/scales.h"

namespace harborline::evaluate {
namespace {

constexpr float kHiderShare = 0.15F;
constexpr float kPromisedS = 3;
// Honest runs that nearly reach a limit show where other sensors, which lapse for longer, would pass it.
constexpr float kShortestRunS = 1.45F;
constexpr float kLongestRunS = 14;
constexpr float kSameObjectM = 4;
// The trees spend the budget of false flags where the weight of lies is. A vanishing has 1, while it is
// timely.
constexpr float kUnlistedWeight = 0.6F;
constexpr float kLateWeight = 0.12F;
constexpr float kFullWeightS = 4;  // A longer run has many reports, and convicts only once.

struct Hider {
  Lie lie;
  float witnessed_s = 0;
};

using Hiders = absl::flat_hash_map<VehicleId, std::optional<Hider>>;

class Sampler : public trust::Observer {
 public:
  Sampler(const Hiders& hiders, std::vector<RunSample>& samples) : hiders_(hiders), samples_(samples) {}

  void sample(const trust::Examination& /*examination*/, const trust::Look& /*look*/,
              const sight::View& /*view*/, const sight::CloseView* /*close*/) override {}

  void judged(const trust::Examination& examination, const trust::Scales& scales,
              const trust::Dossier& dossier) override {
    for (const trust::Pair& pair : dossier.pairs) {
      if (pair.lie != trust::Lie::kHidden || pair.quiet_s > 0 || pair.length_s < kShortestRunS ||
          pair.length_s > kLongestRunS || pair.cues[trust::kEvidence] < trust::kLeastRunNats)
        continue;
      const auto hider = hiders_.find(examination.sender.vehicle);
      const bool lie = hider != hiders_.end();
      const float weight = (lie ? weight_of(hider->second, pair) : 1) * scales.step_s *
                           square(std::min(kFullWeightS / pair.length_s, 1.0F));
      if (weight > 0)
        samples_.push_back({pair.features(scales.rates), weight, lie, pair.family == Family::kLarge});
    }
  }

 private:
  // A lie counts as far as the hider could really see its object.
  static float weight_of(const std::optional<Hider>& hider, const trust::Pair& pair) {
    if (!hider || norm(hider->lie.place - pair.position) > kSameObjectM) return 0;
    return (pair.sudden ? 1 : kUnlistedWeight) * (hider->witnessed_s <= kPromisedS ? 1 : kLateWeight) *
           square(std::min(hider->witnessed_s / std::min(pair.length_s, kPromisedS), 1.0F));
  }

  const Hiders& hiders_;
  std::vector<RunSample>& samples_;
};

std::vector<std::string> hiding_scripts(Source source) {
  std::vector<std::string> scripts;
  for (const std::string& script : scripts_of(source)) {
    if (std::regex_match(script, std::regex("hidden.truck"))) scripts.insert(scripts.end(), 4, script);
    if (std::regex_match(script, std::regex("hidden.(near.)?(car|pedestrian)|.*never.reported.*")))
      scripts.push_back(script);
  }
  return scripts;
}

}  // namespace

std::vector<RunSample> sample_runs(Order order) {
  order.scripts = hiding_scripts(order.source);
  order.liar_share = kHiderShare;
  const std::unique_ptr<Recording> recording = make_recording(order);
  Hiders hiders;
  std::vector<RunSample> samples;
  const trust::SensorModel model;
  replay::Replay replay(recording->city(), model, [&] { return std::make_unique<Sampler>(hiders, samples); });
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);) {
    for (const TrueVehicle& vehicle : truth.joined) {
      if (vehicle.liar) hiders[vehicle_id(vehicle.name)];
    }
    for (const Lie& lie : truth.lies) {
      std::optional<Hider>& hider = hiders[lie.liar];
      hider = {lie, (hider ? hider->witnessed_s : 0) + (lie.witnessed ? kReportS : 0)};
    }
    for (RecordedReport& report : reports) replay.feed(std::move(report));
    replay.take_records();
  }
  return samples;
}

}  // namespace harborline::evaluate

#include "calibrate/own_runs.h"

#include <deque>

#include "calibrate/boosting.h"
#include "replay/replay.h"
#include "trust/close_view.h"
#include "trust/pose.h"
#include "trust/scales.h"

namespace harborline::calibrate {
namespace {

using namespace trust;

constexpr float kShortestRunS = 1.45F;
constexpr float kFullWeightS = 4;
constexpr int kSpellSamples = 3;  // A second apart.
constexpr std::pair<Cue, int> kFromView[]{{kDistanceM, sight::kRangeM},
                                          {kShown, sight::kExpected},
                                          {kShownWider, sight::kExpectedWider},
                                          {kShownAtCentre, sight::kExpectedCentre},
                                          {kShownPastPeople, sight::kPeopleCentre},
                                          {kShownInMiddle, sight::kMiddleWider},
                                          {kShownPastDiscs, sight::kRound},
                                          {kShownOver, sight::kMiddle},
                                          {kShownPastTall, sight::kTallWider},
                                          {kShownIfTaller, sight::kIfTaller}};

struct Row {
  MakeId make{};
  Cues cues{};
  bool listed = false;
  float weight = 1;
};

class Sampler : public Observer {
 public:
  Sampler(const SensorModel& model, std::vector<Row>& rows) : model_(model), rows_(rows) {}

  void sample(const Examination& examination, const Look& look, const sight::View& view,
              const sight::CloseView* close) override {
    if (close == nullptr) return;
    const MakeModel& model = model_.of(examination.sender.make);
    const float nats = std::min({sight::odds_nats(model.truck_forest, *close),
                                 sight::odds_nats(model.forest, view) + kMostCloserNats, kMostNats});
    auto& [count, cues] = spells_[{examination.sender.vehicle, look.object}];
    cues[kEvidence] += nats / kSpellSamples;
    const Vec2 velocity = look.reference.velocity;
    cues[kPassingMps] += norm(velocity - velocity_of(examination).value_or(velocity)) / kSpellSamples;
    for (const auto& [cue, feature] : kFromView) cues[cue] += view[feature] / kSpellSamples;
    const bool goes_on = look.listing != Listing::kNone && nats >= kLeastVoteNats;
    if (goes_on && ++count < kSpellSamples) return;
    if (goes_on) rows_.push_back({examination.sender.make, cues, true});
    spells_.erase({examination.sender.vehicle, look.object});
  }

  void judged(const Examination& examination, const Scales& scales, const Dossier& dossier) override {
    for (const Pair& pair : dossier.pairs) {
      if (pair.lie != Lie::kHidden || pair.family != Family::kLarge || pair.quiet_s > 0 ||
          pair.length_s < kShortestRunS)
        continue;
      Cues cues{pair.cues[kEvidence], 0, pair.cues[kPassingMps]};
      for (const auto& [cue, feature] : kFromView) cues[cue] = pair.cues[cue];
      rows_.push_back({examination.sender.make, cues, false,
                       scales.step_s * square(std::min(kFullWeightS / pair.length_s, 1.0F))});
    }
  }

 private:
  const SensorModel& model_;
  std::vector<Row>& rows_;
  std::map<std::pair<VehicleId, ObjectId>, std::pair<int, Cues>> spells_;
};

}  // namespace

void fit_own_runs(const City& city, const Source& source, replay::WorkerPool* pool, SensorModel& model) {
  std::deque<std::vector<Row>> regions;
  replay::Replay replay(
      city, model, [&] { return std::make_unique<Sampler>(model, regions.emplace_back()); }, pool);
  source([&](RecordedReport report) {
    replay.feed(std::move(report));
    replay.take_records();
  });
  replay.finish();
  for (auto& [make, own] : model.makes) {
    Examples examples{std::span(kRunFeatures).first(kCueCount)};
    for (const auto& rows : regions) {
      for (const Row& row : rows) {
        if (row.make == make && !own.truck_forest.empty()) examples.add(row.cues, row.listed, row.weight, 0);
      }
    }
    own.run_forest = boost(examples, {.trees = 40, .rate = 0.3F, .least_rare = 4});
  }
}

}  // namespace harborline::calibrate

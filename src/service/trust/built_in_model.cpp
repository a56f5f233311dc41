#include "sight/view.h"
#include "trust/parameters.h"
#include "trust/run.h"
#include "trust/sensor_model_file.h"

namespace harborline::trust {

const MakeModel& built_in_model() {
  static const MakeModel kModel = [] {
    MakeModel model{.version = "built-in",
                    .forest = parse_forest(
#include "view_forest.inc"
                        , sight::kFeatures),
                    .bar_nats = kBarNats,
                    .limits_s = kLimitsS};
    for (std::size_t rate = 0; rate < kRateCount; ++rate) {
      model.usual[rate] = kRateTraits[rate].prior;
      model.least[rate] = kRateTraits[rate].least;
    }
    return model;
  }();
  return kModel;
}

const sight::Forest& run_forest(Family family) {
  static const sight::Forest kLarge = parse_forest(
#include "large_run_forest.inc"
      , kRunFeatures);
  static const sight::Forest kSmaller = parse_forest(
#include "small_run_forest.inc"
      , kRunFeatures);
  return family == Family::kLarge ? kLarge : kSmaller;
}

}  // namespace harborline::trust

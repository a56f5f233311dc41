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

MakeModel built_in_model_of_0_4_0() {
  MakeModel model = built_in_model();
  model.limits_s = {{{2.7F, 4, 2.7F, 2.3F},
                     {2.55F, 2.8F, 2.8F, 3.5F},
                     {4, 4, 2.25F, 2.6F},
                     {6, 6, 2.9F, 2.9F},
                     {3.2F, 3.2F, 2.8F, 2.8F},
                     {2.8F, 2.8F, 2.6F, 2.6F},
                     {8, 8, 8, 8}}};
  model.usual[kLongGhosts] = model.least[kLongGhosts] = 0.007F;
  return model;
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

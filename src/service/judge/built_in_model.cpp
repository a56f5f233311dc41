#include "judge/rule_parameters.h"
#include "judge/sensor_model.h"
#include "sight/forest_file.h"
#include "sight/view.h"

namespace harborline::judge {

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

}  // namespace harborline::judge

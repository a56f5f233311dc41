#include "trust/parameters.h"
#include "trust/sensor_model_file.h"

namespace harborline::trust {

const MakeModel& built_in_model() {
  static const MakeModel kModel = [] {
    MakeModel model{.version = "built-in",
                    .forest = parse_forest(
#include "built_in_forest.inc"
                        ),
                    .clear_nats = kClearNats,
                    .limits_s = kLimitsS};
    for (std::size_t rate = 0; rate < kRateCount; ++rate) {
      model.usual[rate] = kRateTraits[rate].prior;
      model.least[rate] = kRateTraits[rate].least;
    }
    return model;
  }();
  return kModel;
}

}  // namespace harborline::trust

// A way of judging vehicles, at one setting. All of them share the product's fusion and findings.
#pragma once

#include "judge/sensor_model.h"

namespace harborline::variants {

struct Contender {
  judge::Method method = judge::Method::kTwoTiers;
  float setting = 1;  // A factor on every limit: less is quicker and rasher.

  std::string_view name() const;
  judge::SensorModel adjust(judge::SensorModel model) const;
};

// Each method at enough settings to draw its curve.
std::vector<Contender> all_contenders();

}  // namespace harborline::variants

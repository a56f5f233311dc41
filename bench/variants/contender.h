// A way of judging vehicles, at one setting. All of them share the product's fusion and findings.
#pragma once

#include "trust/sensor_model.h"

namespace harborline::variants {

struct Contender {
  trust::Method method = trust::Method::kTwoTiers;
  float setting = 1;  // A factor on every limit: less is quicker and rasher.

  std::string_view name() const;
  trust::SensorModel adjust(trust::SensorModel model) const;
};

// Each method at enough settings to draw its curve.
std::vector<Contender> all_contenders();

}  // namespace harborline::variants

// A way of judging vehicles, at one setting. All of them share the product's fusion.
#pragma once

#include <memory>
#include <string>

#include "trust/examiner.h"

namespace harborline::variants {

enum class Method : std::uint8_t {
  kProduct,
  kPooled,
  kBroadOnly,
  kNoSecondTier,
  kNoScreening,
  kNoLeaveOneOut
};

struct Contender {
  Method method = Method::kProduct;
  // For the pooled score, the mean below which it down-weights. For the rest, a factor on the length of every
  // run that convicts: less is quicker and rasher.
  float setting = 1;

  std::string_view name() const;
  std::unique_ptr<trust::Examiner> examiner() const;
  trust::SensorModel adjust(trust::SensorModel model) const;
};

// Each method at enough settings to draw its curve.
std::vector<Contender> all_contenders();

}  // namespace harborline::variants

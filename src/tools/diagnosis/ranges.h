#pragma once

#include <span>

#include "diagnosis/sender.h"
#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// The least error of scale that is named. Honest sensors stay under it.
inline constexpr float kLeastScale = 0.03F;

// What to say of ranges that are out by a scale, which is the logarithm of theirs over the true ones.
std::string scale_fault(float scale);

// Measures a sender's ranges against its neighbours' own positions, which no fault of their sensors moves. So
// it finds a scale that a whole fleet shares. Errors of position are too large for it to judge one vehicle
// alone.
class RangeCheck {
 public:
  void add(const Sender& sender, std::span<const Sender* const> neighbours);

  std::optional<float> scale() const;
  // The fleet's scale, from those of its vehicles, if it is a fault.
  static std::optional<float> shared_fault(std::vector<float> scales);
  Verdict verdict(float shared_scale) const;

 private:
  Votes scales_{0.01F};
  float looks_ = 0;  // At neighbours in whose direction it listed a vehicle.
};

}  // namespace harborline::diagnosis

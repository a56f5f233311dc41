#pragma once

#include <array>
#include <span>

#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// Finds the turn or mirroring that takes a vehicle's stated east and north to the true ones.
class AxesCheck {
 public:
  // Something that lies at `true_deg` may be what the vehicle put at any one of `stated_deg`.
  void add(std::span<const float> stated_deg, float true_deg, float heading_deg);
  Verdict verdict() const;

 private:
  // For each way of being mirrored or not and of turning with the vehicle or not, the remaining turn.
  std::array<Votes, 4> turns_deg_;
  float things_ = 0;
};

}  // namespace harborline::diagnosis

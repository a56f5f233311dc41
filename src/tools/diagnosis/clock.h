#pragma once

#include <vector>

#include "base/time.h"
#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// Finds how far a vehicle's clock is off, from when its reports arrive or from where others see it.
class ClockCheck {
 public:
  void add_delay(Duration arrival_less_measured);
  // Another vehicle reported something at the place that this one says it will reach in `lead_s`.
  void add_sighting(float lead_s);

  Verdict by_arrivals() const;
  Verdict by_sightings() const;

 private:
  std::vector<Duration> delays_;  // Every `stride_`th, so that they span the drive in bounded memory.
  std::uint64_t stride_ = 1;
  std::uint64_t delays_seen_ = 0;
  Votes leads_s_{0.02F};
};

}  // namespace harborline::diagnosis

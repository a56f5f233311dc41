#pragma once

#include <vector>

#include "base/time.h"
#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// Finds how far a vehicle's clock is off, from when its reports arrive or from where others see it.
class ClockCheck {
 public:
  void add_delay(Duration arrival_less_measured, bool is_given = true);
  // Another vehicle reported something at the place that this one says it will reach in `lead_s`.
  void add_sighting(float lead_s);
  // Once for each report that could give such sightings.
  void add_look(float speed_mps, float sigma_m);
  // The dates of two of its reports in a row.
  void add_step(WallTime from, WallTime to);

  Verdict by_steps() const;
  Verdict by_arrivals() const;
  // With no arrivals given, from where its lines stand among the others'. It finds only a large offset.
  Verdict by_order() const;
  Verdict by_sightings() const;

 private:
  struct Delays {
    void add(Duration delay);
    std::optional<Duration> median() const;

    std::vector<Duration> kept;  // Every `stride`th, so that they span the drive in bounded memory.
    std::uint64_t stride = 1;
    std::uint64_t seen = 0;
  };

  float looks_ = 0;
  float speed_mps_ = 0;  // The mean of those.
  float sigma_m_ = 0;
  float steps_ = 0;
  float steps_within_a_whole_second_ = 0;
  Delays given_;
  Delays implied_;
  Votes leads_s_{0.02F};
};

}  // namespace harborline::diagnosis

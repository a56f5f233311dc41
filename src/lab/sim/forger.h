#pragma once

#include "sim/plot.h"

namespace harborline::sim {

// Writes a plot's lie, and its excuse, into what one liar honestly perceived.
class Forger {
 public:
  Forger(const Plot& plot, Random random) : plot_(&plot), random_(random), error_(random_.noise_2d()) {}

  const Plot& plot() const { return *plot_; }

  // `self` is the liar, `delay_s` after the moment. Returns whether the report now carries the lie.
  bool forge(const Body& self, float delay_s, Sensor& sensor, Perception& perception);

 private:
  bool falsify(Vec2 offset, Sensor& sensor, Perception& perception);
  bool invent(Vec2 offset, Sensor& sensor, Perception& perception);
  void excuse(const Body& self, Vec2 offset, Perception& perception) const;

  const Plot* plot_;
  Random random_;
  Vec2 error_;  // A phantom wanders as a real detection does.
  std::optional<std::uint32_t> phantom_id_;
};

}  // namespace harborline::sim

#pragma once

#include "evaluate/recording.h"
#include "sim/reporter.h"

namespace harborline::evaluate {

// Stands the simulator's roadside sensors in another generator's world, which they see through its true
// objects. That generator doesn't know them, so its truth counts them as no witnesses.
class Roadside {
 public:
  // The city must outlive it.
  Roadside(const Order& order, const City& city);

  // Adds their reports, and keeps the order of arrival.
  void apply(TruthFrame& truth, std::vector<RecordedReport>& reports);

 private:
  const City& city_;
  sim::Scenario scenario_;
  sim::Rigs rigs_;
  sim::Witnesses witnesses_{rigs_};
  sim::Workspace workspace_;
  sim::Snapshot snapshot_;
  std::vector<sim::Reporter> sensors_;
  std::vector<RecordedReport> in_flight_;
  std::int64_t step_ = 0;
};

}  // namespace harborline::evaluate

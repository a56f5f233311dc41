// One recording, played through the service and scored.
#pragma once

#include <set>

#include "check/score.h"
#include "evaluate/cache.h"
#include "variants/contender.h"

namespace harborline::evaluate {

// An honest vehicle's first flag or fall below 0.5, with all that `explain` needs.
struct Accusation {
  std::uint64_t seed = 0;
  std::string vehicle;
  std::string make;
  double at_s = 0;    // From the start of the recording.
  std::string cause;  // The flag's kind and class, or "down-weighted".
  std::optional<LatLon> place;
  std::string cadence;
};

struct Outcome {
  check::Score score;
  check::Accuracy accuracy;
  check::LoadSummary load;
  check::Breaches breaches;  // Of the first four promises.
  std::vector<Accusation> accusations;
  std::map<std::string, check::Catches> apart;  // By script and facet.
  std::set<std::string> late;                   // A line on each liar that was not caught in time.
  std::uint64_t runs = 0;
  std::uint64_t reports = 0;
  double cpu_s = 0;  // In fusion, trust and the regions around them.

  void merge(const Outcome& other);
};

// It runs on the calling thread alone, whose CPU time it measures. The objects in scenes are checked only if
// the order has true objects, since that costs as much as the service.
Outcome run_trial(const Order& order, const Cache& cache, const judge::SensorModel& model,
                  const variants::Contender& contender);

}  // namespace harborline::evaluate

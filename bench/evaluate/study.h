// Enough trials of one kind to reach a sample size.
#pragma once

#include <semaphore>

#include "evaluate/trial.h"

namespace harborline::evaluate {

// One permit for each trial that may run at once.
using Cores = std::counting_semaphore<>;

// Its seeds count up from the first order's, so its results don't depend on the number of cores.
struct Study {
  std::string name;
  Order first;
  std::vector<variants::Contender> contenders{{}};
  bool calibrated = false;  // The sensor model is fitted on another recording of the same sensors.
  // It is over when it has this many witnessed lies of each script, or this many vehicles.
  std::map<std::string, std::size_t> lies;
  std::size_t vehicles = 0;
};

// An outcome for each contender.
std::vector<Outcome> run_study(const Study& study, Cores& cores);

}  // namespace harborline::evaluate

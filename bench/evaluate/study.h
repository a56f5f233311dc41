// Runs cells of the evaluation.
#pragma once

#include <functional>

#include "evaluate/programme.h"
#include "evaluate/trial.h"

namespace harborline::evaluate {

struct Method {
  Cache cache;
  int cores = 1;
  bool refit = false;
  judge::SensorModel default_model;
  std::vector<variants::Contender> contenders{{}};
};

// One cell under one judge.
struct Result {
  const Cell* cell = nullptr;
  variants::Contender contender;
  Outcome drives;
  Outcome lies;
};

// Hands over each result as it is finished, one at a time. Only CPU times depend on the number of cores.
void run_cells(std::span<const Cell> cells, const Method& method,
               const std::function<void(const Result&)>& finished);

}  // namespace harborline::evaluate

// One recording, played through the service with its ground.
#pragma once

#include "check/summary.h"
#include "evaluate/cache.h"

namespace harborline::ground {

struct Figures {
  check::Accuracy accuracy;
  check::Share clear;        // Of random cells that two witnesses truly see well.
  check::Share sent;         // Of clear cells within 50 m of a vehicle: those that its bytes hold.
  std::uint64_t faults = 0;  // Scenes with ground that no scene may have.

  void merge(const Figures& other);
};

Figures run(const evaluate::Order& order, const evaluate::Cache& cache);

}  // namespace harborline::ground

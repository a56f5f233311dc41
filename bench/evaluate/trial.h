// One recording, played through each contender and scored.
#pragma once

#include "check/score.h"
#include "evaluate/recording.h"
#include "variants/contender.h"

namespace harborline::evaluate {

// The figures of one run that have no interval of their own.
struct RunFigures {
  double cpu_us = 0;      // For each report: all of replay, without files.
  double judging_us = 0;  // The part of that in the examiner.
  double dossier_bytes = 0;
  double fused_error_m = 0;
  double single_error_m = 0;
};

struct Outcome {
  check::Score score;
  check::Accuracy accuracy;
  check::LoadSummary load;
  check::Breaches breaches;  // Of the first four promises.
  std::uint64_t reports = 0;
  std::size_t largest_dossier_bytes = 0;
  std::vector<RunFigures> runs;

  void merge(const Outcome& other);
};

// An outcome for each contender. It runs on the calling thread alone, whose CPU time it measures.
std::vector<Outcome> run_trial(const Order& order, const trust::SensorModel& model,
                               std::span<const variants::Contender> contenders);

}  // namespace harborline::evaluate

// The cells of the evaluation's table, and the recordings that each is measured on.
#pragma once

#include "evaluate/recording.h"

namespace harborline::evaluate {

struct Sizes {
  std::uint64_t seed = 1'000'000;
  std::size_t drives = 4;  // Recordings with no liars.
  double drive_s = 600;
  std::size_t lie_runs = 12;
  double lie_run_s = 30;
  std::string lies = "^(hidden.truck|phantom.pedestrian|moved.car)$";  // A regular expression for scripts.
  std::size_t makes = 4;  // A cell's recordings take these in turn.
  double fit_s = 1200;
  std::vector<std::string> settings;  // Lines of TOML for the simulator.
  float thinned_share = 0;
  float slow_share = 0;
  int roadside = 0;
  Weather weather;
  bool apart = false;           // Every run of lies has true objects, which tell a liar's view.
  std::filesystem::path kitti;  // A checkout of AB3DMOT. With none, there are no cells of real errors.
  std::vector<int> fit_sequences{0, 2, 4, 6, 8, 10, 12, 14, 16, 17, 18, 20};
  std::vector<int> test_sequences{1, 3, 5, 7, 9, 11, 13, 15, 19};
};

struct Run {
  Order order;
  std::optional<Order> fitted_on;  // Other traffic of the same make. With none, the model is the default.
};

struct Cell {
  std::string name;  // Such as flatland/production/calibrated.
  Source source{};
  std::vector<Run> drives;
  std::vector<Run> lies;
};

// The simulator's crossroads, where every sensor errs as the detector did in those sequences of
// `sizes.kitti`.
Order with_real_errors(const Sizes& sizes, const std::vector<int>& sequences, bool tracker);

// A seed names the same recording whatever the counts are, so that cells and sizes share a cache.
std::vector<Cell> programme(const Sizes& sizes);

}  // namespace harborline::evaluate

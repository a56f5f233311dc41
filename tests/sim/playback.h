#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "sim/world.h"

namespace harborline::sim {

inline std::filesystem::path shipped(const std::string& name) {
  return std::filesystem::path(HARBORLINE_SOURCE_DIR) / "scenarios" / name;
}

// In a folder that lasts as long as the process.
inline std::filesystem::path write_file(const std::string& name, std::string_view text) {
  static const struct Folder {
    Folder() { std::filesystem::create_directories(path); }
    ~Folder() { std::filesystem::remove_all(path); }

    std::filesystem::path path = testing::TempDir() + "harborline-sim-" + std::to_string(getpid());
  } folder;
  std::ofstream(folder.path / name, std::ios::binary) << text;
  return folder.path / name;
}

// One junction, with few enough vehicles to be quick.
inline Scenario village(double duration_s) {
  return {
      .duration_s = duration_s, .grid = {.spacing_m = 300}, .traffic = {.connected = 30, .unconnected = 20}};
}

inline std::vector<Step> play(const Scenario& scenario, const WorldOptions& options = {}) {
  World world(scenario, options);
  std::vector<Step> steps;
  for (Step step; world.advance(step);) steps.push_back(step);
  return steps;
}

}  // namespace harborline::sim

#pragma once

#include <functional>

#include "sim/world.h"

namespace harborline::sim {

// Each is written unless its name is empty. "-" is standard output.
struct RecordingFiles {
  std::filesystem::path city;
  std::filesystem::path reports;
  std::filesystem::path truth;
};

// Plays the world to its end, and returns a line that says what it held. `amend` has each step first.
std::string record(World& world, const RecordingFiles& files, const std::function<void(Step&)>& amend = {});

}  // namespace harborline::sim

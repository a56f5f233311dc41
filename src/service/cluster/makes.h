#pragma once

#include "cluster/cluster.h"

namespace harborline::cluster {

// What operators call the make that has no name.
inline constexpr const char* kDefaultMakeName = "default";

struct MakeInUse {
  std::string make;
  std::string model;  // The make that its model was fitted to.
  std::string version;
  std::size_t vehicles = 0;
  bool on_trial = false;
  MakeId id{};
};

// The default make, and each that is enrolled, on trial or has a model, by name.
std::vector<MakeInUse> makes_in_use(const Cluster& cluster);

}  // namespace harborline::cluster

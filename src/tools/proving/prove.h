// Samples a make's live traffic until its fitted model is shown to keep promise 5, or to fail it.
#pragma once

#include "calibrate/self_check.h"
#include "cluster/directory.h"

namespace harborline::proving {

struct Plan {
  std::string make;
  Duration longest = 24h;
  std::uint64_t max_bytes = std::uint64_t{8} << 30;
};

struct Proof {
  std::optional<trust::MakeModel> model;  // If it passed.
  std::string text;                       // What was found, in plain words.
};

// It changes nothing in the cluster. Throws Error.
Proof prove(const cluster::Directory& directory, const City& city, const Plan& plan);

}  // namespace harborline::proving

// Samples a make's live traffic until, with a fitted model, it is shown to be safe as a witness or not.
#pragma once

#include "calibrate/self_check.h"
#include "cluster/directory.h"

namespace harborline::proving {

struct Plan {
  std::string make;
  Duration longest = 24h;
  std::uint64_t max_bytes = std::uint64_t{8} << 30;
  std::filesystem::path sample;  // A recording that keeps it, from one run to the next. It may be empty.
};

struct Proof {
  std::optional<judge::MakeModel> model;  // If it passed.
  std::string text;                       // What was found, in plain words.
  std::string next;                       // What its operator should do now.
};

// It changes nothing in the cluster. Throws Error.
Proof prove(const cluster::Directory& directory, const City& city, const Plan& plan);

}  // namespace harborline::proving

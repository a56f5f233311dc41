// A large copy crosses in slices that are named by their content, so a receiver needs only those that it
// lacks, and may have had the rest from anyone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "replica/copy.h"

namespace harborline::replica {

// Vehicles choose some of a state's bytes, so it is a cryptographic hash.
using Digest = std::string;
using Slices = absl::flat_hash_map<Digest, std::string>;

Digest digest_of(std::string_view slice);

// Of the copies that a node awaits, the lowest goes first.
struct DownloadRank {
  bool can_wait = false;  // Its region commits without it.
  std::size_t missing_slices = 0;

  auto operator<=>(const DownloadRank&) const = default;
};

// A whole copy as pack_changes gives it, cut so that copies which differ little share most slices.
struct SlicedCopy {
  explicit SlicedCopy(const Copy& copy);

  Version version;
  std::vector<Digest> order;
  Slices slices;
  std::size_t bytes = 0;
};

}  // namespace harborline::replica

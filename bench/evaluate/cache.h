// Keeps generated traffic on disk, since making it costs more than judging it.
#pragma once

#include "evaluate/recording.h"

namespace harborline::evaluate {

// It knows nothing of the generators' code or data: empty the folder after changing them.
struct Cache {
  std::filesystem::path folder;  // With none, nothing is kept.
  double most_gb = 4;            // Once the folder holds this much, no more traffic is added.

  // The same steps whether they are read or made, rounded as the files round them. Safe across threads and
  // processes. A recording is kept once it has been played to its end.
  std::unique_ptr<Recording> open(const Order& order) const;
};

}  // namespace harborline::evaluate

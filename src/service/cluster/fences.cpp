#include "cluster/fences.h"

#include <absl/strings/numbers.h>

#include "cluster/revocations.h"

namespace harborline::cluster {

std::map<std::string, Epoch> fences_in(const Cluster& cluster) {
  std::map<std::string, Epoch> fences;
  for (const Act& act : cluster.history) {
    // A restore revokes every earlier node, and its backup may be from before the vouch.
    if (act.kind == kClusterRestored) fences.clear();
    if (std::uint32_t epoch = 0; act.kind == kRegionFenced && absl::SimpleAtoi(act.detail, &epoch))
      fences[act.subject] = std::max(fences[act.subject], Epoch{epoch});
  }
  return fences;
}

}  // namespace harborline::cluster

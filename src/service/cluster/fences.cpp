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

std::uint64_t version_of_last_fence(const Cluster& cluster, NodeId node) {
  std::set<std::string> seats;
  for (const RegionId region : cluster.regions_of(node)) seats.insert(region_name(region));
  std::uint64_t version = 0;
  for (const Act& act : cluster.history) {
    if (act.kind == kClusterRestored) version = 0;
    if (act.kind == kRegionFenced && seats.contains(act.subject)) version = std::max(version, act.version);
  }
  return version;
}

}  // namespace harborline::cluster

// An earlier export or backup may be the last copy of records that the cluster has lost since.
#pragma once

#include <filesystem>
#include <vector>

#include "cluster/cluster.h"

namespace harborline::admin {

// What tells one flag, decision or act from another, in every form in which it is written.
struct RecordMark {
  enum class Kind : std::uint8_t { kFlag, kDecision, kAct };

  Kind kind{};
  RegionId region = kNoRegion;
  WallTime time;
  std::vector<VehicleId> vehicles;  // Those that its name may stand for.
};

// Whether one of `earlier` is missing, and has been neither erased nor pushed out by its region's later ones.
bool has_lost_any(const std::vector<RecordMark>& earlier, const std::vector<RecordMark>& present,
                  const cluster::Cluster& cluster);

// Makes a synced copy, NAME.before-loss-N, over no other, and says so. Throws Error.
void keep_aside(const std::filesystem::path& file);

}  // namespace harborline::admin

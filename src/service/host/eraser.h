#pragma once

#include "host/access_log.h"

namespace harborline::host {

// Rids the regions that are led here of the vehicles that the cluster file has erased. So an erasure needs no
// command to be running when a region learns of it, as one that was restored may do much later.
class Eraser {
 public:
  Eraser(const AccessLog::Leaderships& leaderships, const replica::Registers& registers)
      : leaderships_(leaderships), registers_(registers) {}

  // Does a little of it. Call it about once a second.
  void go_on(Now now);

 private:
  struct Task {
    Epoch epoch{};
    Bytes mark;  // For kErasedKey, once none is left.
    std::vector<VehicleId> dossiers_left;
    std::vector<VehicleId> records_left;
  };

  const AccessLog::Leaderships& leaderships_;
  const replica::Registers& registers_;
  std::map<RegionId, Task> tasks_;
};

}  // namespace harborline::host

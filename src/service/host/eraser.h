#pragma once

#include "cluster/revocations.h"
#include "host/access_log.h"

namespace harborline::host {

// What a region has under kErasedKey once it has carried these out.
Bytes marks_of(std::span<const cluster::Erasure> erasures);

// Rids the regions that are led here of the vehicles that the cluster file has erased. So an erasure needs no
// command to be running when a region learns of it, as one that was restored may do much later.
class Eraser {
 public:
  Eraser(const AccessLog::Leaderships& leaderships, const replica::Registers& registers)
      : leaderships_(leaderships), registers_(registers) {}

  // Does a little of it. Call it about once a second.
  void go_on(const std::shared_ptr<const cluster::Cluster>& cluster, Now now);

 private:
  struct Task {
    Epoch epoch{};
    std::vector<cluster::Erasure> dossiers_left;
    std::vector<cluster::Erasure> records_left;
  };

  void follow(const cluster::Cluster& cluster);
  Task task_for(Epoch epoch, ByteView done) const;

  const AccessLog::Leaderships& leaderships_;
  const replica::Registers& registers_;
  std::weak_ptr<const cluster::Cluster> followed_;
  std::vector<cluster::Erasure> erasures_;
  Bytes marks_;  // Of those, for kErasedKey once none is left.
  std::map<RegionId, Task> tasks_;
};

}  // namespace harborline::host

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
  // Whether a region that is led here may still have what was erased of a vehicle that has a key again.
  bool is_behind_a_readmission(RegionId region, const std::shared_ptr<const cluster::Cluster>& cluster);

 private:
  struct Task {
    Epoch epoch{};
    Instant began;
    std::vector<cluster::Erasure> dossiers_left;
    std::vector<cluster::Erasure> records_left;
  };

  void follow(const std::shared_ptr<const cluster::Cluster>& cluster);
  std::vector<cluster::Erasure> left_in(const State& state) const;

  const AccessLog::Leaderships& leaderships_;
  const replica::Registers& registers_;
  std::weak_ptr<const cluster::Cluster> followed_;
  std::vector<cluster::Erasure> erasures_;
  Bytes marks_;  // Of those, for kErasedKey once none is left.
  std::map<RegionId, Task> tasks_;
};

}  // namespace harborline::host

#include "replica/disk_queue.h"

#include "replica/timing.h"

namespace harborline::replica {

WriteId DiskQueue::write(DiskWrite write, Instant now) {
  write.id = last_ = WriteId{raw(last_) + 1};
  unsynced_.push_back({write.id, write.region, now, bytes_in(write)});
  unsynced_bytes_ += unsynced_.back().bytes;
  environment_.write(std::move(write));
  return last_;
}

std::vector<RegionId> DiskQueue::synced(WriteId through, Instant now) {
  std::vector<RegionId> regions;
  for (; !is_synced(through); unsynced_.pop_front()) {
    const Unsynced& write = unsynced_.front();
    regions.push_back(write.region);
    unsynced_bytes_ -= write.bytes;
    if (now - write.started < kStall) continue;
    if (!stalled_lately(now)) stalls_ = 0;
    // A write that only waited behind another is no stall of its own.
    if (stalls_ == 0 || now - last_synced_ >= kStall) ++stalls_;
    last_stall_ended_ = last_synced_ = now;
  }
  last_synced_ = now;
  return regions;
}

bool DiskQueue::is_slow(Instant now) const {
  return stalled_lately(now) || (!unsynced_.empty() && now - unsynced_.front().started >= kStall);
}

bool DiskQueue::keeps_stalling(Instant now) const {
  return stalled_lately(now) && stalls_ >= kStallsToStepAside;
}

bool DiskQueue::stalled_lately(Instant now) const {
  return stalls_ > 0 && now - last_stall_ended_ < kSlowDiskMemory;
}

}  // namespace harborline::replica

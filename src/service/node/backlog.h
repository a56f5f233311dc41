#pragma once

#include <map>

#include "replica/disk.h"

namespace harborline::node {

// The writes that wait for the disk, in batches of one sync each.
class Backlog {
 public:
  struct Batch {
    std::vector<replica::DiskWrite> writes;
    std::map<std::size_t, replica::WriteId> last_of_lane;
    std::size_t bytes = 0;
  };

  void add(std::size_t lane, replica::DiskWrite write);
  std::vector<Batch> take();
  bool empty() const { return batches_.empty(); }
  // It leaves out each region's largest write, since whole copies may come all at once, however quick the
  // disk is.
  std::size_t surplus_bytes() const { return surplus_bytes_; }

 private:
  std::vector<Batch> batches_;
  std::map<RegionId, std::size_t> largest_bytes_;
  std::size_t surplus_bytes_ = 0;
};

}  // namespace harborline::node

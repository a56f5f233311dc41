#pragma once

#include <map>

#include "base/time.h"
#include "replica/disk.h"

namespace harborline::node {

// Says how long writes should wait for others, so that all of a node's regions share one sync in each round.
// A region that wrote a round ago is expected again. A sync costs the device a page, and the node 0.2 ms.
class Gathering {
 public:
  // Leaders' rounds end up to a beat apart, and a follower takes its mail up to a beat later. Longer shares
  // more syncs over slow links, and slows commits.
  static constexpr Duration kLongestWait = 20ms;

  void add(const replica::DiskWrite& write, Instant now);
  // When to sync those that were added since `close`.
  Instant ends() const;
  void close() { began_.reset(); }

 private:
  std::map<RegionId, Instant> last_writes_;
  std::optional<Instant> began_;
  bool is_urgent_ = false;
};

}  // namespace harborline::node

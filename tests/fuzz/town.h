// Real hosts and clients in one process, on two regions of one street, with no delay and no loss.
#pragma once

#include <deque>

#include "client/core.h"
#include "host/host.h"

namespace harborline::fuzz {

using Disk = std::vector<replica::StoredReplica>;

class Town {
 public:
  // With no disks, the cluster is founded. The convoy is where it would be at `elapsed`.
  explicit Town(std::size_t nodes, std::vector<Disk> disks = {}, Duration elapsed = {});
  ~Town();

  // Four vehicles drive east beside a truck that one of them hides, and reach the second region at kCrossing.
  void drive(Duration span);
  // To every node, as if from the next.
  void inject(RegionId region, ByteView message);

  std::vector<Disk> disks() const;
  std::uint64_t fresh_deliveries() const { return fresh_deliveries_; }

  static constexpr Duration kCrossing = 4s;
  std::function<void(RegionId, ByteView)> on_message = [](RegionId, ByteView) {};

 private:
  struct Node;
  struct Vehicle;

  Now now() const;
  Report report_of(std::size_t vehicle) const;
  void drain();

  Duration elapsed_;
  std::uint64_t random_ = 0;
  std::uint64_t fresh_deliveries_ = 0;
  std::deque<std::function<void()>> events_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Vehicle>> vehicles_;
};

}  // namespace harborline::fuzz

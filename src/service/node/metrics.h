// What a node says of itself to a monitoring system. No I/O.
#pragma once

#include "cluster/cluster.h"
#include "host/counters.h"
#include "node/disk_thread.h"
#include "node/vehicle_socket.h"

namespace harborline::node {

struct LoopCounters {
  region::Histogram turn_time;
  std::uint64_t message_bytes_sent = 0;
  std::uint64_t messages_dropped = 0;
  std::uint64_t links_lost = 0;
};

struct LaneSnapshot {
  host::Counters host;
  SocketCounters socket;
  LoopCounters loop;
  std::size_t links = 0;
  std::uint64_t messages_expired = 0;
};

struct NodeSnapshot {
  std::vector<LaneSnapshot> lanes;
  std::size_t stuck_lanes = 0;  // They gave no snapshot in time, and `lanes` has their last.
  DiskCounters disk;
  std::shared_ptr<const cluster::Cluster> cluster;
  std::filesystem::space_info disk_space{};  // Every figure is the largest number if it is not known.
  std::uint64_t links_refused = 0;
  std::uint64_t replies_dropped = 0;
  double cpu_s = 0;
  std::uint64_t resident_bytes = 0;
};

// Prometheus's text format.
std::string metrics_text(const NodeSnapshot& node);

// One line for each thing that is wrong. Empty if the node is healthy.
std::string ailments_of(const NodeSnapshot& node);

}  // namespace harborline::node

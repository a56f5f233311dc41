#pragma once

#include "base/codec.h"
#include "cluster/cluster.h"
#include "host/counters.h"
#include "host/peer_messages.h"

namespace harborline::host {

// What every part of a Host shares.
struct Context {
  void send(NodeId to, RegionId region, const peer::Message& message, Delivery delivery) {
    scratch.resize(message.ByteSizeLong());
    message.SerializeWithCachedSizesToArray(scratch.data());
    driver.send_message(to, region, scratch, delivery);
    if (constexpr std::size_t kMostKeptBytes = 1 << 20; scratch.size() > kMostKeptBytes) scratch = Bytes{};
  }

  bool is_here(NodeId node, RegionId region) const { return node == self && lane.has(region); }
  bool has_region(RegionId region) const { return raw(region) < cluster->city->region_count(); }

  std::shared_ptr<const cluster::Cluster> cluster;
  NodeId self{};
  Lane lane;
  Driver& driver;
  Counters counters;
  Bytes scratch;
  std::size_t spare_cores = 0;  // As of the last sweep.
};

}  // namespace harborline::host

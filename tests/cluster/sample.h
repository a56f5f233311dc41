#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/cluster_file.h"
#include "tests/base/scratch_folder.h"

namespace harborline::cluster {

using harborline::ScratchFolder;

inline wire::SecretKey sample_key(std::size_t index) { return {{1, static_cast<std::uint8_t>(index)}}; }
inline wire::SigningKey sample_authority() { return wire::SigningKey({7}); }

// Two regions of one straight road.
inline Cluster sample_cluster(std::size_t node_count) {
  Cluster cluster{.authority = sample_authority().public_key()};
  cluster.city = std::make_shared<const City>(
      CityPlan{{53.54, 9.97},
               2,
               {{"west", {{-500, 0}, {0, 0}}, RegionId{0}}, {"east", {{0, 0}, {500, 0}}, RegionId{1}}}});
  for (std::size_t index = 0; index < node_count; ++index) {
    cluster.nodes.push_back({.id = static_cast<NodeId>(index),
                             .name = fmt::format("n{}", index),
                             .key = sample_key(index).public_key(),
                             .host = "127.0.0.1"});
  }
  cluster.place_regions();
  return cluster;
}

inline ClusterFile file_of(const Cluster& cluster) {
  return open_cluster(sign_cluster(cluster, sample_authority()), cluster.authority);
}

}  // namespace harborline::cluster

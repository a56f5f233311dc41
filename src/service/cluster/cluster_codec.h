// The content of a cluster file, which is what the authority signs.
#pragma once

#include "cluster/cluster.h"

namespace harborline::cluster {

// The map and the sensor model stand apart, since each costs time to build.
struct Content {
  Cluster cluster;
  CityPlan plan;
  std::string sensor_model_json;
};

Bytes encode_content(const Cluster& cluster);
std::optional<Content> decode_content(ByteView bytes);
// Format 1, which releases up to 0.3.0 wrote.
std::optional<Content> decode_released_content(ByteView bytes);

// A part of the history, by itself.
Bytes encode_acts(std::span<const Act> acts);
std::optional<std::vector<Act>> decode_acts(ByteView bytes);

}  // namespace harborline::cluster

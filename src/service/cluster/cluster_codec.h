// The content of a cluster file, which is what the authority signs.
#pragma once

#include "cluster/cluster.h"
#include "cluster/name_seal.h"

namespace harborline::cluster {

// The map and the sensor model stand apart, since each costs time to build.
struct Content {
  Cluster cluster;
  CityPlan plan;
  std::string sensor_model_json;
  std::optional<NameSeal> seal{};
};

// The fields of `earlier` content that this program does not know stay with whatever they were part of.
Bytes encode_content(const Cluster& cluster, ByteView earlier = {});
// `bytes` lies within `file`. An earlier cluster only saves time.
std::optional<Content> decode_content(ByteView bytes, std::shared_ptr<const Bytes> file,
                                      const Cluster* earlier);

// With the acts that are packed, oldest first.
std::vector<Act> whole_history(const Cluster& cluster);
// Lets `amend` change each act of that.
void amend_history(Cluster& cluster, const std::function<void(Act&)>& amend);

// A part of the history, by itself.
Bytes encode_acts(std::span<const Act> acts);
std::optional<std::vector<Act>> decode_acts(ByteView bytes);

}  // namespace harborline::cluster

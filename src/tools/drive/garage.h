#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/fleet.h"
#include "cluster/registry.h"

namespace harborline::drive {

// Enrols each vehicle, with the cluster and with a fleet, the first time that it is named.
class Garage {
 public:
  Garage(const cluster::Directory& directory, std::shared_ptr<const cluster::Cluster> cluster,
         cluster::Registry& registry, client::Fleet& fleet);

  // A new vehicle is pointed at the nodes of the region where it stands, as if it had driven there.
  VehicleId enrol(const RecordedReport& report);
  std::size_t size() const { return vehicles_.size(); }

 private:
  std::shared_ptr<const cluster::Cluster> cluster_;
  cluster::Registry& registry_;
  cluster::Issuer issuer_;
  client::Fleet& fleet_;
  absl::flat_hash_map<std::string, VehicleId> vehicles_;
};

}  // namespace harborline::drive

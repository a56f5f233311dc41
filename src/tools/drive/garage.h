#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/fleet.h"
#include "cluster/registry.h"
#include "drive/carrier.h"

namespace harborline::drive {

// Enrols each vehicle, with the cluster and with a fleet, the first time that it is named.
class Garage {
 public:
  Garage(const cluster::Directory& directory, std::shared_ptr<const cluster::Cluster> cluster,
         cluster::Registry& registry, client::Fleet& fleet);

  // Why the report's vehicle can't be enrolled as it says, if it can't.
  std::optional<std::string> fault_in(const RecordedReport& report);
  // Has a gateway carry the vehicles of these first reports from the start. Throws Error.
  void carry(std::span<const RecordedReport> firsts);
  // A new vehicle is pointed at the nodes of the region where it stands, as if it had driven there.
  // One that turns out to need a gateway gets it now, which takes a publication.
  VehicleId enrol(const RecordedReport& report, bool declines_objects = false);
  // Tells the cluster the names of the vehicles that are new to it. Every node then reads a new cluster file,
  // so don't call it while reports are being timed.
  void publish();
  std::size_t size() const { return vehicles_.size(); }

 private:
  cluster::Enrolment enrolment_of(const RecordedReport& first);
  std::string_view field_against(const cluster::Enrolment& enrolled, const RecordedReport& report);

  const cluster::Directory& directory_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  cluster::Registry& registry_;
  cluster::Issuer issuer_;
  client::Fleet& fleet_;
  Carrier carrier_{directory_};
  absl::flat_hash_map<std::string, VehicleId> vehicles_;
  bool any_unlisted_ = false;
};

}  // namespace harborline::drive

#include "drive/garage.h"

namespace harborline::drive {

Garage::Garage(const cluster::Directory& directory, std::shared_ptr<const cluster::Cluster> cluster,
               cluster::Registry& registry, client::Fleet& fleet)
    : cluster_(std::move(cluster)),
      registry_(registry),
      issuer_(directory.authority(), cluster_),
      fleet_(fleet) {
  registry_.adopt(*cluster_);
}

VehicleId Garage::enrol(const RecordedReport& report) {
  if (const auto known = vehicles_.find(report.vehicle); known != vehicles_.end()) return known->second;
  const City& city = *cluster_->city;
  std::optional<wire::Steering> steering;
  if (const auto segment = city.segment_at(city.plane().to_plane(report.report.position))) {
    const RegionId region = city.segment(*segment).region;
    steering = {.region = region, .contacts = cluster_->contacts_of(region)};
  }
  const cluster::Enrolment enrolment =
      registry_.enrol({report.vehicle, report.group, report.make, report.station, report.thinned});
  fleet_.enrol(issuer_.credentials_of(enrolment), std::move(steering));
  return vehicles_[report.vehicle] = vehicle_id(report.vehicle);
}

}  // namespace harborline::drive

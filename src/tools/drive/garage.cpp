#include "drive/garage.h"

#include <utility>

#include "admin/enrolment.h"
#include "base/error.h"
#include "base/names.h"

namespace harborline::drive {

Garage::Garage(const cluster::Directory& directory, std::shared_ptr<const cluster::Cluster> cluster,
               cluster::Registry& registry, client::Fleet& fleet)
    : directory_(directory),
      cluster_(std::move(cluster)),
      registry_(registry),
      issuer_(directory.authority(), cluster_),
      fleet_(fleet) {
  registry_.adopt(*cluster_);
}

std::optional<std::string> Garage::fault_in(const RecordedReport& report) {
  if (vehicles_.contains(report.vehicle) || registry_.find(vehicle_id(report.vehicle))) return std::nullopt;
  return fault_in_names(report.vehicle, report.group, report.make);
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
      registry_.enrol({registry_.name_as_enrolled(report.vehicle), report.group, report.make, report.station,
                       report.thinned});
  fleet_.enrol(issuer_.credentials_of(enrolment), std::move(steering));
  const VehicleId vehicle = vehicle_id(enrolment.name);
  any_unlisted_ |= !cluster_->vehicles.contains(vehicle);
  return vehicles_[report.vehicle] = vehicle;
}

void Garage::publish() try {
  if (std::exchange(any_unlisted_, false)) admin::publish_enrolments(directory_);
} catch (const Error& error) {
  fmt::print(stderr, "The new vehicles' names wait for the next publication: {}\n", error.what());
}

}  // namespace harborline::drive

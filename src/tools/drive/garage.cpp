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
  if (vehicles_.contains(report.vehicle)) return std::nullopt;
  const auto enrolled = registry_.find(vehicle_id(registry_.name_as_enrolled(report.vehicle)));
  if (!enrolled) return fault_in_names(report.vehicle, report.group, report.make);
  const std::string_view field = field_against(*enrolled, report);
  if (field.empty()) return std::nullopt;
  return fmt::format(
      "{} is enrolled already, and not with this \"{}\". Change its enrolment, or rename it here",
      enrolled->name, field);
}

// Nodes go by the enrolment, which a recording may leave unsaid but must not contradict.
std::string_view Garage::field_against(const cluster::Enrolment& enrolled, const RecordedReport& report) {
  if (!report.group.empty() && registry_.group_as_enrolled(report.group) != enrolled.group) return "group";
  if (!report.make.empty() && registry_.make_as_enrolled(report.make) != enrolled.make) return "make";
  if (report.gives_station && report.station != enrolled.station) return "station";
  if (report.gives_thinned && report.thinned != enrolled.thinned) return "thinned";
  return report.profile && *report.profile != enrolled.profile ? "enrolled_profile" : "";
}

cluster::Enrolment Garage::enrolment_of(const RecordedReport& first) {
  return registry_.enrol({registry_.name_as_enrolled(first.vehicle), first.group, first.make, first.station,
                          first.thinned, first.profile.value_or(SensorProfile{})});
}

void Garage::carry(std::span<const RecordedReport> firsts) {
  std::vector<VehicleId> vehicles;
  for (const RecordedReport& first : firsts) {
    if (!fault_in(first)) vehicles.push_back(vehicle_id(enrolment_of(first).name));
  }
  carrier_.take_on(vehicles);
}

VehicleId Garage::enrol(const RecordedReport& report, bool declines_objects) {
  const auto known = vehicles_.find(report.vehicle);
  const bool is_known = known != vehicles_.end();
  if (is_known && (!needs_a_gateway(report.report) || carrier_.carries(known->second))) return known->second;
  const cluster::Enrolment enrolment =
      is_known ? registry_.find(known->second).value() : enrolment_of(report);
  const VehicleId vehicle = vehicle_id(enrolment.name);
  if (needs_a_gateway(report.report) && !carrier_.carries(vehicle)) carrier_.take_on({&vehicle, 1});

  const City& city = *cluster_->city;
  std::optional<wire::Steering> steering;
  if (const auto segment = city.segment_at(city.plane().to_plane(report.report.position))) {
    const RegionId region = city.segment(*segment).region;
    steering = {.region = region, .contacts = cluster_->contacts_of(region)};
  }
  const wire::Credentials credentials = issuer_.credentials_of(enrolment);
  fleet_.enrol(carrier_.carries(vehicle) ? carrier_.credentials_of(vehicle) : credentials,
               std::move(steering), declines_objects);
  if (cluster_->is_revoked(vehicle, credentials.certificate.key))
    fmt::print(stderr, "{} is revoked. Its reports are sent and logged, and no node should answer them.\n",
               enrolment.name);
  any_unlisted_ |= !cluster_->vehicles.contains(vehicle);
  return vehicles_[report.vehicle] = vehicle;
}

void Garage::publish() try {
  if (std::exchange(any_unlisted_, false)) admin::publish_enrolments(directory_);
} catch (const Error& error) {
  fmt::print(stderr, "The new vehicles' names wait for the next publication: {}\n", error.what());
}

}  // namespace harborline::drive

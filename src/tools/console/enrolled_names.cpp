#include "console/enrolled_names.h"

#include <fmt/format.h>

#include <utility>

#include "admin/publication.h"
#include "cluster/cluster_codec.h"

namespace harborline::console {

std::string EnrolledNames::make(MakeId id, VehicleId vehicle) { return name_in(makes_, id, vehicle); }

std::string EnrolledNames::group(GroupId id, VehicleId vehicle) { return name_in(groups_, id, vehicle); }

// The vehicle may have been enrolled afresh since, and then only another's enrolment has the name.
template <class Id>
std::string EnrolledNames::name_in(const std::map<Id, std::string>& names, Id id, VehicleId vehicle) {
  if (!names.contains(id)) {
    if (const auto enrolment = registry_.find(vehicle)) learn(*enrolment);
  }
  if (!names.contains(id) && !std::exchange(has_read_all_, true)) {
    for (const auto& [other, enrolment] : registry_.all()) learn(enrolment);
  }
  if (!names.contains(id) && cluster_ != nullptr) learn_former(*std::exchange(cluster_, nullptr));
  return names.contains(id) ? names.at(id) : fmt::format("{:016x}", raw(id));
}

void EnrolledNames::learn(const cluster::Enrolment& enrolment) {
  const Identity identity = enrolment.identity();
  makes_[identity.make] = enrolment.make;
  groups_[identity.group] = enrolment.group;
  groups_[group_id("", enrolment.name)] = "";
}

void EnrolledNames::learn_former(const cluster::Cluster& cluster) {
  for (const cluster::Act& act : cluster::whole_history(cluster)) {
    if (const auto enrolment = admin::names_in(act)) learn(*enrolment);
  }
}

}  // namespace harborline::console

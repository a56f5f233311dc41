#pragma once

#include "cluster/registry.h"

namespace harborline::console {

// The names behind the ids of makes and groups. An id that no enrolment explains is given in hexadecimal.
class EnrolledNames {
 public:
  // A cluster's history explains those that no vehicle has any longer.
  explicit EnrolledNames(cluster::Registry& registry, const cluster::Cluster* cluster = nullptr)
      : registry_(registry), cluster_(cluster) {}

  // Empty for the default make.
  std::string make(MakeId id, VehicleId vehicle);
  // Empty if the vehicle is alone in its group.
  std::string group(GroupId id, VehicleId vehicle);

 private:
  template <class Id>
  std::string name_in(const std::map<Id, std::string>& names, Id id, VehicleId vehicle);
  void learn(const cluster::Enrolment& enrolment);
  void learn_former(const cluster::Cluster& cluster);

  cluster::Registry& registry_;
  const cluster::Cluster* cluster_;  // Until its history has been read.
  std::map<MakeId, std::string> makes_{{kDefaultMake, ""}};
  std::map<GroupId, std::string> groups_;
  bool has_read_all_ = false;
};

}  // namespace harborline::console

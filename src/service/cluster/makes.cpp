#include "cluster/makes.h"

namespace harborline::cluster {

std::vector<MakeInUse> makes_in_use(const Cluster& cluster) {
  std::map<std::string, std::size_t> enrolled{{"", 0}};
  for (const auto& [make, name] : cluster.trial_makes) enrolled[name] = 0;
  for (const auto& [make, model] : cluster.sensor_model.makes) enrolled[model.name] = 0;
  for (const auto& [vehicle, enrolment] : cluster.vehicles) ++enrolled[enrolment.make];
  const auto shown = [](const std::string& name) { return name.empty() ? kDefaultMakeName : name; };
  std::vector<MakeInUse> makes;
  makes.reserve(enrolled.size());
  for (const auto& [name, vehicles] : enrolled) {
    const trust::MakeModel& model = cluster.sensor_model.of(make_id(name));
    makes.push_back({shown(name), shown(model.name), model.version, vehicles,
                     cluster.trial_makes.contains(make_id(name))});
  }
  return makes;
}

}  // namespace harborline::cluster

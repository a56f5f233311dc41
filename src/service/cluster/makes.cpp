#include "cluster/makes.h"

namespace harborline::cluster {

std::vector<MakeInUse> makes_in_use(const Cluster& cluster) {
  // One row for each make, however a model, a trial and an enrolment spell it.
  std::map<MakeId, MakeInUse> by_id;
  const auto shown = [](const std::string& name) { return name.empty() ? kDefaultMakeName : name; };
  const auto row_of = [&](const std::string& name) -> MakeInUse& {
    const MakeId id = make_id(name);
    const judge::MakeModel& model = cluster.sensor_model.of(id);
    const MakeInUse row{shown(name), shown(model.name), model.version, 0, cluster.trial_makes.contains(id),
                        id};
    return by_id.try_emplace(id, row).first->second;
  };
  row_of("");
  cluster.vehicles.for_each(
      [&](VehicleId, const Enrolment& enrolment) { ++row_of(enrolment.make).vehicles; });
  for (const auto& [make, name] : cluster.trial_makes) row_of(name);
  for (const auto& [make, model] : cluster.sensor_model.makes) row_of(model.name);
  std::vector<MakeInUse> makes;
  makes.reserve(by_id.size());
  for (auto& [id, make] : by_id) makes.push_back(std::move(make));
  std::ranges::sort(makes.begin() + 1, makes.end(), {}, &MakeInUse::make);  // The default make stays first.
  return makes;
}

}  // namespace harborline::cluster

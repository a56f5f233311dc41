#include "judge/sensor_model.h"

#include <algorithm>

namespace harborline::judge {

const MakeModel& SensorModel::of(MakeId make) const {
  for (const MakeId wanted : {make, kDefaultMake}) {
    const auto found = std::ranges::find(makes, wanted, &std::pair<MakeId, MakeModel>::first);
    if (found != makes.end()) return found->second;
  }
  return built_in_model();
}

void SensorModel::put(MakeModel model) {
  const MakeId id = make_id(model.name);
  std::erase_if(makes, [&](const auto& entry) { return entry.first == id; });
  makes.emplace_back(id, std::move(model));
}

}  // namespace harborline::judge

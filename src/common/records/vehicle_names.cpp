#include "records/vehicle_names.h"

#include <fmt/format.h>

#include <mutex>

namespace harborline::records {

VehicleId VehicleNames::add(std::string_view name) {
  {
    const std::shared_lock lock(mutex_);
    if (const auto found = ids_.find(absl::string_view(name.data(), name.size())); found != ids_.end())
      return found->second;
  }
  const VehicleId vehicle = vehicle_id(name);
  const std::unique_lock lock(mutex_);
  names_.emplace(vehicle, name);
  ids_.emplace(std::string(name), vehicle);
  return vehicle;
}

std::string VehicleNames::Lookup::name_of(VehicleId vehicle) const {
  const auto found = names_.names_.find(vehicle);
  return found == names_.names_.end() ? fmt::format("{:016x}", raw(vehicle)) : found->second;
}

}  // namespace harborline::records

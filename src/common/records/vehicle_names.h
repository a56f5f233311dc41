#pragma once

#include <absl/container/flat_hash_map.h>

#include <shared_mutex>
#include <string>

#include "base/ids.h"

namespace harborline::records {

// The service knows vehicles by id, and files know them by name. Safe across threads.
class VehicleNames {
 public:
  // Quick for a name that it already has.
  VehicleId add(std::string_view name);
  // The id in hexadecimal, if the name was never added.
  std::string name_of(VehicleId vehicle) const { return Lookup(*this).name_of(vehicle); }

  // For many names under one lock. Nothing can be added while it lasts.
  class Lookup {
   public:
    explicit Lookup(const VehicleNames& names) : names_(names), lock_(names.mutex_) {}
    std::string name_of(VehicleId vehicle) const;

   private:
    const VehicleNames& names_;
    std::shared_lock<std::shared_mutex> lock_;
  };

 private:
  mutable std::shared_mutex mutex_;
  absl::flat_hash_map<VehicleId, std::string> names_;
  absl::flat_hash_map<std::string, VehicleId> ids_;
};

}  // namespace harborline::records

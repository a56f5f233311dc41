#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace harborline::cluster {

// What the authority says of a gateway's key.
struct Gateway {
  std::string name;
  std::uint32_t key_number = 0;
  std::optional<std::string> group;  // Of all its vehicles, unless they were declared independent.
  std::set<VehicleId> vehicles;
  bool is_revoked = false;
};

}  // namespace harborline::cluster

#pragma once

#include <fmt/chrono.h>

#include "base/time.h"

namespace harborline {

// For messages: "2027-01-05 11:53:20 UTC".
inline std::string utc_text(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%F %T} UTC", fmt::gmtime(second.time_since_epoch().count()));
}

}  // namespace harborline

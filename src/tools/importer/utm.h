#pragma once

#include <optional>
#include <string>

namespace harborline::importer {

struct UtmZone {
  int number = 0;
  bool is_north = true;
};

// The zone of a projection in PROJ's notation, if it is UTM in metres, on WGS84 or a datum within two metres
// of it.
std::optional<UtmZone> utm_zone_of(const std::string& projection);

}  // namespace harborline::importer

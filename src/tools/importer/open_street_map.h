#pragma once

#include <string_view>

#include "importer/streets.h"

namespace harborline::importer {

// The roads, buildings and barriers in a GeoJSON export of OpenStreetMap. Throws Error.
StreetMap read_open_street_map(std::string_view geojson, std::string_view source, Account& account);

}  // namespace harborline::importer

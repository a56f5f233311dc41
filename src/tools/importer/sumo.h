#pragma once

#include <optional>
#include <string>

#include "importer/streets.h"

namespace harborline::importer {

struct SourceText {
  std::string text;
  std::string name;
};

// The roads for motor traffic in a SUMO network, and the buildings in its polygon file. The network is in
// UTM, or has no projection and `origin` says where its point (0, 0) is. Throws Error.
StreetMap read_sumo(const SourceText& network, const std::optional<SourceText>& polygons,
                    std::optional<LatLon> origin, Account& account);

}  // namespace harborline::importer

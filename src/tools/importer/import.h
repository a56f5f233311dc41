#pragma once

#include "city/city.h"
#include "importer/sumo.h"

namespace harborline::importer {

struct Options {
  float longest_segment_m = kDefaultSegmentM;
  std::optional<SourceText> sumo_polygons;
  std::optional<LatLon> sumo_origin;
};

// XML is a SUMO network, and anything else an OpenStreetMap export. It notes what it leaves out or guesses.
// Throws Error, naming the source.
City import_city(const SourceText& source, const Options& options, Account& account);

}  // namespace harborline::importer

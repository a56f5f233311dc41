#include "importer/import.h"

#include <absl/strings/match.h>

#include "base/error.h"
#include "importer/open_street_map.h"

namespace harborline::importer {
namespace {

// OpenStreetMap's own XML and PBF name themselves within this.
constexpr std::size_t kHeadBytes = 200;

void refuse_unconverted(const SourceText& source) {
  const std::string head = source.text.substr(0, kHeadBytes);
  if (absl::StrContains(head, "<osm") || absl::StrContains(head, "OSMHeader")) {
    throw Error("{0}: make it GeoJSON first: osmium export --add-unique-id type_id {0} -o export.geojson",
                source.name);
  }
}

}  // namespace

City import_city(const SourceText& source, const Options& options, Account& account) {
  refuse_unconverted(source);
  const bool is_xml = source.text.find('<') < source.text.find('{');
  if (!is_xml && (options.sumo_polygons || options.sumo_origin)) {
    throw Error("{}: --polygons and --origin are only for a SUMO network", source.name);
  }
  StreetMap map = is_xml ? read_sumo(source, options.sumo_polygons, options.sumo_origin, account)
                         : read_open_street_map(source.text, source.name, account);
  map.plan.segments = segments_from(std::move(map.streets), options.longest_segment_m, account);
  if (map.plan.segments.empty()) {
    throw Error("{}: it has no roads for motor traffic{}", source.name,
                is_xml ? "" : " (lines with a \"highway\" tag)");
  }
  map.plan.ways = ways_that_matter(std::move(map.plan.ways));
  try {
    return City::with_own_regions(std::move(map.plan));
  } catch (const Error& error) {
    throw Error("{}: {}", source.name, error.what());
  }
}

}  // namespace harborline::importer

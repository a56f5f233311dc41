// A city as GeoJSON. Its binary form is in plan.proto.
#pragma once

#include <filesystem>
#include <string_view>

#include "city/city.h"

namespace harborline {

// A map is read whole, and takes about ten times its size in memory while it is.
inline constexpr std::size_t kMaxMapFileBytes = std::size_t{512} << 20;

// Both throw Error, naming the file and the line or feature, and say on standard error what they left out or
// guessed. A path of "-" is standard input.
City read_city(const std::filesystem::path& path);
City parse_city(std::string_view geojson, std::string_view source);

// One feature a line. Reading it gives the same origin and regions, and places to a millimetre.
std::string to_geojson(const City& city);
// A path of "-" is standard output.
void write_city(const City& city, const std::filesystem::path& path);

// Makes the names unique: a second "quay" becomes "quay#2".
void number_repeated_names(std::vector<Segment>& segments);

// The map that a cluster running on `running` should use in place of `next`. It keeps the origin, the number
// of regions, and the id and region of every segment ever named. Segments that `next` lacks are retired,
// and each new one joins the region of the nearest road in `running`.
City remap(const City& running, const City& next);

}  // namespace harborline

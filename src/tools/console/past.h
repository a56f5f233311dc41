// An incident archive, as JSON for the page and the command line.
#pragma once

#include <set>

#include "console/erasures.h"
#include "console/presenter.h"
#include "incidents/archive.h"

namespace harborline::console {

Json json_of(const std::optional<incidents::Span>& span);
Json json_of(std::span<const incidents::Hole> holes);

// The regions' last scenes at that time, as the page gets live ones, and the holes about then.
std::string moment_in(const std::filesystem::path& path, const std::set<RegionId>& regions, WallTime time,
                      const Erasures& erasures);

}  // namespace harborline::console

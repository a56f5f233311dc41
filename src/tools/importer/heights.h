#pragma once

#include <cstdint>
#include <span>

#include "city/plan.h"

namespace harborline::importer {

// Only a road is a segment, but those on a track or a path may be seen or may report.
enum class Use : std::uint8_t { kNone, kRoad, kTrack, kPath };

// Gives a level of its own to a way that passes over or under another, by the height of each of their points.
// Height alone makes no level, since the ground has hills. A way that has a level already keeps it.
// A path under a street is taken for a subway, and lifts nothing.
void level_by_heights(std::span<Way> ways, std::span<const std::vector<float>> heights_m,
                      std::span<const Use> uses);

}  // namespace harborline::importer

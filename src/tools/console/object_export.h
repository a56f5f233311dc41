#pragma once

#include "console/object_table.h"
#include "incidents/archive.h"

namespace harborline::console {

struct ExportPlan {
  incidents::Span span;
  Duration every = 100ms;            // Moments are the multiples of this.
  std::optional<SegmentId> segment;  // The same in all the span's maps.
  ObjectTable::Format format{};
};

struct Exported {
  std::uint64_t rows = 0;
  std::uint64_t moments = 0;  // That have any.
  std::vector<incidents::Hole> holes;
};

// Gives `write` the file piece by piece, and shows its progress. Throws Error.
Exported export_objects(incidents::Archive& archive, const ExportPlan& plan,
                        const std::function<void(std::string_view)>& write);

}  // namespace harborline::console

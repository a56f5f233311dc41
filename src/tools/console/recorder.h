// Records a running cluster's reports, in the format that `replay`, `calibrate` and `diagnose` read.
#pragma once

#include <functional>
#include <set>

#include "console/desk.h"

namespace harborline::console {

struct RecordingPlan {
  std::filesystem::path out;
  std::vector<std::string> regions;  // Regions' names, or those of segments in them. Empty means all.
  std::vector<std::string> makes;    // Empty means all.
  Duration duration = 20min;
  std::uint64_t max_bytes = std::uint64_t{8} << 30;
  std::function<void(const RecordedReport&)> take;  // If given, it gets the reports in place of `out`.
  bool needs_a_node = true;                         // If not, it begins in an outage too.
};

struct Recorded {
  std::uint64_t reports = 0;
  std::uint64_t bytes = 0;
  std::set<VehicleId> vehicles;
  std::uint64_t lost = 0;                // They never came, or came too late to be put in order.
  std::vector<std::string> unaccounted;  // Nodes that may have taken more, which can't be counted.
  bool full = false;                     // It stopped at `max_bytes`.
};

// Calls `on_started` once the nodes are sending, and ends early when `should_stop`. Throws Error.
Recorded record(const cluster::Directory& directory, const RecordingPlan& plan,
                const std::function<void()>& on_started, const std::function<bool()>& should_stop);

}  // namespace harborline::console

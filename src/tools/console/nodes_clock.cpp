#include "console/nodes_clock.h"

#include <algorithm>
#include <utility>

namespace harborline::console {

// Each reading was taken between the question and its own arrival. Vehicles correct their nodes' clocks, so
// the other nodes count only while nobody drives.
void NodesClock::end_survey(const std::map<NodeId, host::StatusReply>& answers, Instant asked) {
  std::vector<WallTime> of_busy;
  std::vector<WallTime> of_idle;
  for (const auto& [node, reading] : std::exchange(readings_, {})) {
    if (!answers.contains(node) || reading.came < asked) continue;
    (answers.at(node).recent_reports > 0 ? of_busy : of_idle)
        .push_back(std::clamp<WallTime>(origin_, reading.time - reading.came.time_since_epoch(),
                                        reading.time - asked.time_since_epoch()));
  }
  std::vector<WallTime>& origins = of_busy.empty() ? of_idle : of_busy;
  if (origins.size() % 2 == 0) origins.push_back(origin_);
  std::ranges::sort(origins);
  origin_ = origins[origins.size() / 2];
}

}  // namespace harborline::console

#include "console/nodes_clock.h"

#include <algorithm>
#include <utility>

namespace harborline::console {

// Each reading was taken between the question and its own arrival. A silent node counts for the time as it
// is, so only a majority moves it.
void NodesClock::end_survey(const std::map<NodeId, host::StatusReply>& answers, std::size_t node_count,
                            Instant asked) {
  std::vector<WallTime> origins;
  for (const auto& [node, reading] : std::exchange(readings_, {})) {
    if (!answers.contains(node) || reading.came < asked) continue;
    origins.push_back(std::clamp<WallTime>(origin_, reading.time - reading.came.time_since_epoch(),
                                           reading.time - asked.time_since_epoch()));
  }
  while (origins.size() < node_count || origins.size() % 2 == 0) origins.push_back(origin_);
  std::ranges::sort(origins);
  origin_ = origins[origins.size() / 2];
}

}  // namespace harborline::console

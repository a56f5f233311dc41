#include "node/watchdog.h"

#include <systemd/sd-daemon.h>

namespace harborline::node {
namespace {

// Counted in watches and not by the clock, so that a node that was paused doesn't blame its lanes. Peers take
// a hung lane's regions at once. Fewer brings its replicas back sooner, and may pass between two scrapes.
constexpr int kMaxUnanswered = 20;
// A lane's first turn takes in all of its replicas, and a restart would only repeat that.
constexpr int kWatchesToStart = 600;

}  // namespace

Watchdog::Watchdog(const std::vector<std::unique_ptr<Lane>>& lanes)
    : lanes_(lanes), unanswered_(lanes.size()) {
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    unanswered_[lane] = -kWatchesToStart;
    ask(lane);
  }
  sd_notify(0, "READY=1");
}

void Watchdog::ask(std::size_t lane) {
  lanes_[lane]->with_host([this, lane](host::Host&, Now) { unanswered_[lane] = 0; });
}

void Watchdog::watch() {
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    if (unanswered_[lane]++ == kMaxUnanswered) {
      fmt::print(stderr, "lane {} has hung for {} s, so this node ends\n", lane, kMaxUnanswered);
      std::abort();  // A core dump shows where.
    }
    ask(lane);
  }
  sd_notify(0, "WATCHDOG=1");
}

}  // namespace harborline::node

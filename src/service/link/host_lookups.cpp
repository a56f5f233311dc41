#include "link/host_lookups.h"

#include <thread>

namespace harborline::link {
namespace {

// Less finds a node that has moved sooner, and asks the name server more often while one is dead.
constexpr Duration kSuspicionInterval = 4s;
// More find a node that has moved sooner in a large cluster, and ask the name server more often.
constexpr std::size_t kNamesInATurn = 10;
constexpr Duration kPoll = 20ms;

}  // namespace

void HostLookups::look_up_all() {
  for (const cluster::Node& node : file_.cluster->nodes) wanted_.insert(node.id);
  start();
}

void HostLookups::suspect(NodeId node) {
  const Instant now = read_clocks().mono;
  Instant& next = next_suspicion_.try_emplace(node, now).first->second;
  if (now < next) return;
  next = now + kSuspicionInterval;
  wanted_.insert(node);
  start();
}

void HostLookups::look_up_next() {
  const std::vector<cluster::Node>& nodes = file_.cluster->nodes;
  for (std::size_t count = 0; count < std::min(kNamesInATurn, nodes.size()); ++count)
    in_turn_.insert(nodes[next_in_turn_++ % nodes.size()].id);
  start();
}

// A look-up may block for many seconds and can't be cancelled, so it has a thread that nothing waits for.
void HostLookups::start() {
  if ((wanted_.empty() && in_turn_.empty()) || std::exchange(looking_up_, true)) return;
  std::packaged_task look_up(
      [file = file_, wanted = std::exchange(wanted_, {}), in_turn = std::exchange(in_turn_, {})] {
        return cluster::resolve_hosts(
            file, [&](NodeId node) { return wanted.contains(node) || in_turn.contains(node); },
            [&](NodeId node) { return !wanted.contains(node); });
      });
  await(look_up.get_future());
  std::thread(std::move(look_up)).detach();
}

void HostLookups::await(const std::shared_future<cluster::ClusterFile>& found) {
  timer_.expires_after(kPoll);
  timer_.async_wait([this, found](asio::error_code error) {
    if (error) return;
    if (found.wait_for(0s) != std::future_status::ready) return await(found);
    looking_up_ = false;
    if (found.get().edition != file_.edition) return look_up_all();
    if (!std::ranges::equal(found.get().cluster->nodes, file_.cluster->nodes, {}, &cluster::Node::endpoint,
                            &cluster::Node::endpoint))
      on_moved_(found.get());
    start();
  });
}

}  // namespace harborline::link

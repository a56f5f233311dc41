// Publishes the city's scenes, on a thread of its own.
#pragma once

#include <atomic>
#include <thread>

#include "broadcast/node_book.h"
#include "broadcast/outlet.h"

namespace harborline::broadcast {

class Service {
 public:
  struct Counters {
    std::atomic<std::uint64_t> scenes = 0;     // Fresh ones that it got.
    std::atomic<std::uint64_t> withheld = 0;   // Stale or degraded ones.
    std::atomic<std::uint64_t> published = 0;  // Once for each output. A gateway that stands by has none.
  };

  // Throws Error, as for a segment that the key's map lacks. The key, the riders and the nodes must outlast
  // it.
  Service(std::span<const Output> outputs, const roster::GatewayKey& key, const Riders& riders,
          NodeBook& nodes);

  // These are for any thread.
  std::vector<std::string> troubles() const;
  // The cluster's time of day, less this machine's.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  const Counters& counters() const { return counters_; }

 private:
  struct Route {
    Outlet* outlet;
    std::size_t road;  // Among the outlet's.
    bool with_ground;
  };

  void run(const std::stop_token& stop, const roster::GatewayKey& key, NodeBook& nodes);
  Now now() const;
  std::string duty_of(std::string_view gateway, std::size_t road) const;
  bool publish(std::size_t road, const client::Delivered& delivered, bool stands_by);

  std::vector<std::unique_ptr<Outlet>> outlets_;
  std::vector<roster::Road> roads_;
  std::vector<std::vector<Route>> routes_;  // For each of those.
  std::optional<Plane> plane_;
  Counters counters_;
  std::atomic<Duration> clock_offset_{};
  std::jthread thread_;
};

}  // namespace harborline::broadcast

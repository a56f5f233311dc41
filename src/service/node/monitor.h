#pragma once

#include <thread>

#include "node/metrics.h"

namespace httplib {
class Server;
}

namespace harborline::node {

// Serves /metrics and /health over HTTP, from threads of its own.
class Monitor {
 public:
  // If the port is taken it logs that and serves nothing, since scenes matter more than metrics.
  Monitor(const std::string& address, std::uint16_t port, std::function<NodeSnapshot()> snapshot);
  ~Monitor();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace harborline::node

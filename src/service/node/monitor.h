#pragma once

#include <optional>

#include "http/server.h"
#include "node/metrics.h"

namespace harborline::node {

// Serves /metrics and /health over HTTP, from threads of its own.
class Monitor {
 public:
  // If the port is taken it logs that and serves nothing, since scenes matter more than metrics.
  Monitor(const std::string& address, std::uint16_t port, std::function<NodeSnapshot()> snapshot);

 private:
  std::optional<http::Server> server_;
};

}  // namespace harborline::node

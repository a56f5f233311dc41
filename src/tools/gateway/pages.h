// What a gateway serves on its metrics port.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "broadcast/service.h"
#include "gateway/tally.h"
#include "http/server.h"

namespace harborline::gateway {

struct Snapshot {
  std::string name;
  Tally tally;
  std::size_t vehicles = 0;
  std::size_t bindings = 0;
  std::uint64_t receive_drops = 0;
  std::vector<std::string> broker_troubles;
  bool has_lost_cluster = false;
  bool is_stuck = false;
  bool is_warming_up = false;
  bool lacks_scenes = false;
  std::string file_fault;  // Why a newer file of the key or the bindings is not in use.
  const broadcast::Service::Counters* scenes = nullptr;
};

// /metrics, /health and /status.
http::Response page_of(const std::string& path, const Snapshot& snapshot);

// The /status page, for a terminal.
std::string status_text(const nlohmann::json& status);

}  // namespace harborline::gateway

#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

namespace harborline {

// Where a region is served, as some node last knew.
struct Route {
  RegionId region{};
  Epoch epoch{};
  std::optional<NodeId> leader;
  std::vector<NodeId> members;

  bool operator==(const Route&) const = default;
  void fields(auto& io) { io(region, epoch, leader, members); }
};

}  // namespace harborline

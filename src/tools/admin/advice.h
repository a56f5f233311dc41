// What a fault means, and what to do about it, in the words that `status` and the console share. No I/O.
#pragma once

#include "admin/survey.h"

namespace harborline::admin {

struct Advice {
  std::string what;  // With since when.
  std::string next;  // What the cluster does by itself.
  std::string action;

  auto operator<=>(const Advice&) const = default;
};

// When a peer last heard from the node. Nothing if none of those that answered has since it started.
std::optional<WallTime> last_heard(const Survey& survey, NodeId node);

// For a node that is silent, or whose disk has failed.
std::optional<Advice> advice_on(const Survey& survey, const NodeView& view);

// One for each sign that the region has lost committed records.
std::vector<std::string> alarms_of(const Survey& survey, RegionId region);

}  // namespace harborline::admin

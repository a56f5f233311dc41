// Giving nodes their zones, and saying what the loss of each zone would stop.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/survey.h"

namespace harborline::admin {

// The zone as `others` spell it, whatever the letter case. Empty for none. Throws Error if it can't be a
// name.
std::string zone_named(const std::string& text, std::span<const cluster::Node> others);

// Into z0, z1 and so on, each with a run of the nodes. A count of zero gives no zones.
std::vector<cluster::Node> in_zones(std::vector<cluster::Node> nodes, std::size_t count);

// What the cluster file's zones do not protect, even with every node up. Empty if there are none.
std::string flaws_of_zones(const cluster::Cluster& cluster);

// For each zone, its nodes and the served regions that its loss would stop now. Empty if there are none.
nlohmann::ordered_json zones_json(const Survey& survey);
std::string zones_table(const Survey& survey);

}  // namespace harborline::admin

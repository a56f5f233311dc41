// Taking a running cluster to another program, with no break in service.
#pragma once

#include "admin/local_cluster.h"
#include "admin/publication.h"

namespace harborline::admin {

// The first of `waiting`, and the others of its zone that may restart with it. No region has two of them, so
// each has as much left for a crash meanwhile as it would if they went one by one.
std::vector<cluster::Node> next_to_restart(const Survey& survey, std::span<const cluster::Node> waiting);

// Has the named nodes, or all, hand over their regions and start again, zone by zone. Each step waits until
// the cluster is whole. The nodes that `up` would start come back on this program, and the rest on whatever
// their supervisors start. Returns their names. Throws Error, saying which are still to do.
std::vector<std::string> restart_nodes(const cluster::Directory& directory,
                                       const std::vector<std::string>& names, const std::string& zone,
                                       const StartOptions& options);

// Throws Error unless every region is served, and none has an alarm that waits for an operator.
void require_whole_record(const Survey& survey, Risk risk);

// Until every region that is served has a charter which names the panel. Throws Error if that takes long.
void await_charters(const cluster::Directory& directory);

// Puts in the draft the newest format that this program speaks. False if that is in force already, and no
// node speaks a later one. Throws Error, naming the nodes that can't speak it or don't answer.
bool raise_format(Publication& next);

}  // namespace harborline::admin

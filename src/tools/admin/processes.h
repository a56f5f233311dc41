// Node processes on this machine.
#pragma once

#include <sys/types.h>

#include <optional>

#include "cluster/directory.h"

namespace harborline::admin {

// Runs this program as the node, in a session of its own, with its output in the node's log and none of the
// caller's files open.
pid_t spawn_node(const cluster::Directory& directory, const std::string& name, std::size_t threads);

// For a process that spawn_node started. Says why it has ended, or nothing if it has not.
std::optional<std::string> cause_of_exit(pid_t child, const cluster::NodeFolder& folder);

bool is_paused(pid_t process);

enum class Stop : std::uint8_t { kAtOnce, kAfterHandover };

// Stops those that are running, paused ones too, and returns how many that was. Their ports are free by then.
std::size_t stop_nodes(const std::vector<cluster::NodeFolder>& folders, Stop how);

}  // namespace harborline::admin

// Fills an incident archive from the operator feed, so nothing of it is on a report's path.
#pragma once

#include "cluster/directory.h"
#include "incidents/archive.h"

namespace harborline::console {

// Calls `on_started` once the nodes are sending, and returns once `should_stop`. Throws Error.
void keep_archive(const cluster::Directory& directory, const std::filesystem::path& path,
                  incidents::Limits limits, const std::function<void()>& on_started,
                  const std::function<bool()>& should_stop);

}  // namespace harborline::console

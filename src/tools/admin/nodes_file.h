#pragma once

#include "admin/addresses.h"

namespace harborline::admin {

// One node a line: NAME ADDRESS [METRICS_PORT], or an ADDRESS alone for n0, n1 and so on. # begins a comment.
// Under a header, the columns may come in any order, and include a port and a zone. Throws Error, naming the
// line.
std::vector<cluster::Node> read_nodes_file(const std::filesystem::path& path);

}  // namespace harborline::admin

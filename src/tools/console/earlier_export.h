#pragma once

#include <filesystem>

#include "console/presenter.h"

namespace harborline::console {

// Keeps a copy of the file if it is an audit, or its evidence, and has records that this whole audit has
// lost.
void keep_if_last_copy(const std::filesystem::path& file, const Json& audit, const cluster::Cluster& cluster);

}  // namespace harborline::console

// Reads the SQLite stores of formats 1 and 2.
#pragma once

#include "node/database.h"
#include "replica/disk.h"

namespace harborline::node {

// One write for each replica, which makes it whole. Throws Corruption.
std::vector<replica::DiskWrite> read_released_store(const Database& database, std::int64_t format);

}  // namespace harborline::node

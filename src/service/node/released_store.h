// Reads the SQLite stores of formats 1 and 2, and the working files of format 3.
#pragma once

#include "node/database.h"
#include "replica/disk.h"

namespace harborline::node {

// One write for each replica, which makes it whole. Throws Corruption.
std::vector<replica::DiskWrite> read_released_store(const Database& database, std::int64_t format);

// The write that adds to a replica's record the working state that goes with it, or says that it is lost.
replica::DiskWrite read_working_files(const std::filesystem::path& folder,
                                      const replica::StoredReplica& replica);

}  // namespace harborline::node

// Migrates the SQLite stores of formats 1 and 2, the log and working files of 3, and the log of 4.
#pragma once

#include "node/store.h"

namespace harborline::released {

// One write for each replica of format 1 or 2, which makes it whole. Throws Corruption.
std::vector<replica::DiskWrite> read_database(const node::Database& database, std::int64_t format);

// Leaves a log of today's with all that the store has. Until the caller changes the label, it may be
// interrupted and run again. Throws Corruption.
void migrate_store(const node::Database& database, const std::filesystem::path& folder,
                   const wire::PublicKey& owner, std::int64_t format, const City* map);
// Once the label has changed.
void remove_migrated_files(const std::filesystem::path& folder);

}  // namespace harborline::released

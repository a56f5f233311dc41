// Reads the log of whole values that formats 3 and 4 kept, in record.0 and record.1.
#pragma once

#include <filesystem>

#include "replica/disk.h"

namespace harborline::released {

inline constexpr std::string_view kLogPrefix = "record.";

// Throws Corruption unless both files have their length, and every entry but the very last is whole.
std::map<RegionId, replica::StoredReplica> read_log(const std::filesystem::path& folder);

}  // namespace harborline::released

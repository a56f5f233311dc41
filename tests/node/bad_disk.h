#pragma once

#include <filesystem>
#include <functional>

namespace harborline::node {

// Called with the file, by the sync calls of bad_disk_test.cpp. It doesn't hear of its own syncs.
inline thread_local std::function<void(const std::filesystem::path&)> before_each_sync;

}  // namespace harborline::node

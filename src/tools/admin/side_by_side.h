#pragma once

#include <atomic>
#include <future>
#include <vector>

namespace harborline::admin {

// Calls `job` with each number below `count`, on that many threads. After one throws, no more are begun.
void side_by_side(std::size_t count, std::size_t threads, const auto& job) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t index = next++; index < count; index = next++) job(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> workers(std::min(count, threads));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
}

}  // namespace harborline::admin

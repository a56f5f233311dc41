#pragma once

#include <atomic>
#include <future>
#include <vector>

namespace harborline::evaluate {

// Calls `work` with each index below `count`, in rising order, on up to `cores` threads. After an exception
// no more calls begin, and it is thrown from here.
void in_parallel(std::size_t count, int cores, const auto& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    try {
      for (std::size_t index = next++; index < count; index = next++) work(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> threads(cores);
  for (std::future<void>& thread : threads) thread = std::async(std::launch::async, take_turns);
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace harborline::evaluate

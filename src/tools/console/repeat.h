#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/time.h"

namespace harborline::console {

// Runs the task, with this gap after each run, until the thread is destroyed.
inline std::jthread repeat(Duration gap, std::function<void()> task) {
  return std::jthread([gap, task = std::move(task)](const std::stop_token& stop) {
    std::mutex unshared;
    std::unique_lock lock(unshared);
    std::condition_variable_any sleeper;
    while (!stop.stop_requested()) {
      task();
      sleeper.wait_for(lock, stop, gap, [] { return false; });
    }
  });
}

}  // namespace harborline::console

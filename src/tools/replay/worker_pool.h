#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace harborline::replay {

// Threads for work that comes in short steps, each of which must end before the next begins. A thread with no
// part of a step does a task rather than wait, and the parts of the next step come before any other task.
//
// One thread leads, and alone calls the members. What a part or a task throws is thrown to it.
class WorkerPool {
 public:
  // Does one piece of work, which is short beside a step, and says whether there was any. Threads call it at
  // the same time.
  using Task = std::function<bool()>;

  // `threads` counts the leader.
  WorkerPool(std::size_t threads, Task task);
  ~WorkerPool();

  // Calls `part` once with each index below `count`, beginning them in order, and returns when all have
  // ended.
  void step(std::size_t count, absl::FunctionRef<void(std::size_t)> part);
  // Does tasks until `done`, which only a task may bring about.
  void help_until(absl::FunctionRef<bool()> done);
  // There is another task to do.
  void nudge() { wake(1); }

 private:
  void work_until(absl::FunctionRef<bool()> done);
  bool take_part();
  bool do_task();
  void follow();
  void wake(std::size_t threads);
  void keep_failure();
  void throw_failure();

  Task task_;
  const absl::FunctionRef<void(std::size_t)>* part_ = nullptr;
  std::size_t count_ = 0;
  alignas(64) std::atomic<std::size_t> unbegun_ = 0;  // Publishes the two above.
  std::atomic<std::size_t> unended_ = 0;
  alignas(64) std::atomic<std::uint32_t> news_ = 0;  // Changes whenever there may be more to do.
  std::atomic<std::size_t> sleepers_ = 0;
  std::atomic<bool> failed_ = false;
  std::atomic<bool> stopping_ = false;
  std::mutex sleeping_;
  std::condition_variable woken_;
  std::once_flag first_failure_;
  std::exception_ptr failure_;
  std::vector<std::jthread> followers_;
};

}  // namespace harborline::replay

#include "replay/worker_pool.h"

#include "base/time.h"

namespace harborline::replay {
namespace {

// An idle thread watches for work this long before it sleeps. Waking takes about as long as a small step.
constexpr Duration kWatch = 500us;
// No follower tells the leader of progress, so it only naps, and only in a long wait such as for a pipe.
constexpr int kWatchesBeforeNap = 10;
constexpr Duration kNap = 200us;

// Whether `attempt` succeeds within a watch. It yields, since the thread that it waits for may need this
// core.
bool watch(auto&& attempt) {
  if (attempt()) return true;
  for (const Instant end = read_clocks().mono + kWatch; read_clocks().mono < end; std::this_thread::yield()) {
    if (attempt()) return true;
  }
  return false;
}

}  // namespace

WorkerPool::WorkerPool(std::size_t threads, Task task) : task_(std::move(task)) {
  while (followers_.size() + 1 < threads) followers_.emplace_back([this] { follow(); });
}

WorkerPool::~WorkerPool() {
  stopping_ = true;
  wake(followers_.size());
}

void WorkerPool::step(std::size_t count, absl::FunctionRef<void(std::size_t)> part) {
  part_ = &part;
  count_ = count;
  unended_ = count;
  unbegun_ = count;
  if (count > 1) wake(count - 1);
  while (take_part()) {
  }
  work_until([this] { return unended_ == 0; });
  throw_failure();
}

void WorkerPool::help_until(absl::FunctionRef<bool()> done) {
  work_until([&] { return failed_ || done(); });
  throw_failure();
}

void WorkerPool::work_until(absl::FunctionRef<bool()> done) {
  for (int idle_watches = 0; !done();) {
    if (watch([&] { return done() || do_task(); })) {
      idle_watches = 0;
    } else if (++idle_watches >= kWatchesBeforeNap) {
      std::this_thread::sleep_for(kNap);
    }
  }
}

bool WorkerPool::take_part() {
  std::size_t left = unbegun_;
  while (left > 0 && !unbegun_.compare_exchange_weak(left, left - 1)) {
  }
  if (left == 0) return false;
  try {
    (*part_)(count_ - left);
  } catch (...) {
    keep_failure();
  }
  --unended_;
  return true;
}

bool WorkerPool::do_task() try { return !failed_ && task_(); } catch (...) {
  keep_failure();
  return false;
}

void WorkerPool::follow() {
  for (std::uint32_t seen = news_; !stopping_; seen = news_) {
    if (watch([this] { return take_part() || do_task(); })) continue;
    std::unique_lock lock(sleeping_);
    ++sleepers_;
    woken_.wait(lock, [&] { return news_ != seen; });
    --sleepers_;
  }
}

void WorkerPool::wake(std::size_t threads) {
  ++news_;
  if (sleepers_ == 0) return;
  // Once the lock is free, each sleeper that missed the news is waiting.
  if (const std::lock_guard lock(sleeping_); sleepers_ == 0) return;
  if (threads >= sleepers_) return woken_.notify_all();
  for (; threads > 0; --threads) woken_.notify_one();
}

void WorkerPool::keep_failure() {
  std::call_once(first_failure_, [this] { failure_ = std::current_exception(); });
  failed_ = true;
}

void WorkerPool::throw_failure() {
  if (failed_) std::rethrow_exception(failure_);
}

}  // namespace harborline::replay

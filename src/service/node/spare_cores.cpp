#include "node/spare_cores.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <fstream>
#include <utility>
#include <vector>

#include "base/cores.h"

namespace harborline::node {
namespace {

// For one lane, with its own. What it must do alone leaves more with little to do.
constexpr std::size_t kMostThreads = 4;

thread_local Duration borrowed{};

Duration own_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

// A helper may wake after the caller has gone on, and then finds nothing to begin.
struct Batch {
  Batch(std::size_t count, absl::FunctionRef<void(std::size_t)> each) : part(each), begun(count) {}

  // Each thread begins with the part of its own number, which its cache may still have. The caller is 0.
  void work(std::size_t thread) {
    for (std::size_t step = 0; step < begun.size(); ++step) {
      const std::size_t index = (thread + step) % begun.size();
      if (begun[index].test_and_set()) continue;
      const Duration began = thread > 0 ? own_time() : Duration{};
      part(index);
      const std::lock_guard lock(mutex);
      if (thread > 0) helped += own_time() - began;
      if (++ended == begun.size()) all_ended.notify_one();
    }
  }

  const absl::FunctionRef<void(std::size_t)> part;
  std::vector<std::atomic_flag> begun;
  std::mutex mutex;
  std::condition_variable all_ended;
  std::size_t ended = 0;
  Duration helped{};
};

}  // namespace

void use_spare_cores(std::size_t count, absl::FunctionRef<void(std::size_t)> part) {
  if (count == 0) return;
  if (count == 1) return part(0);
  static const std::size_t most_threads = std::min(available_cores(), kMostThreads);
  thread_local std::deque<asio::thread_pool> helpers;
  const auto batch = std::make_shared<Batch>(count, part);
  for (std::size_t thread = 1; thread < std::min(count, most_threads); ++thread) {
    if (helpers.size() < thread) helpers.emplace_back(1);
    asio::post(helpers[thread - 1], [batch, thread] { batch->work(thread); });
  }
  batch->work(0);
  std::unique_lock lock(batch->mutex);
  batch->all_ended.wait(lock, [&] { return batch->ended == count; });
  borrowed += batch->helped;
}

float idle_cores() {
  thread_local long last_ticks = 0;
  thread_local Instant last_asked;
  cpu_set_t own{};
  sched_getaffinity(0, sizeof own, &own);
  std::ifstream table("/proc/stat");
  long ticks = 0;
  for (std::string name, rest; table >> name && name.starts_with("cpu"); std::getline(table, rest)) {
    std::array<long, 5> spent{};  // By users, by nice ones, by the kernel, idle, and idle for a disk.
    for (long& column : spent) table >> column;
    if (name != "cpu" && CPU_ISSET(std::stoul(name.substr(3)), &own)) ticks += spent[3] + spent[4];
  }
  const Instant now = read_clocks().mono;
  const double idle_s = static_cast<double>(ticks - std::exchange(last_ticks, ticks)) /
                        static_cast<double>(sysconf(_SC_CLK_TCK));
  return static_cast<float>(
      std::clamp<double>(idle_s / seconds(now - std::exchange(last_asked, now)), 0, CPU_COUNT(&own)));
}

Duration processor_time() { return own_time() + borrowed; }

}  // namespace harborline::node

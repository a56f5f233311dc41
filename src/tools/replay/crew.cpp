#include "replay/crew.h"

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

Crew::Crew(std::size_t threads, Chore chore) : chore_(std::move(chore)) {
  while (followers_.size() + 1 < threads) followers_.emplace_back([this] { follow(); });
}

Crew::~Crew() {
  stopping_ = true;
  wake(followers_.size());
}

void Crew::step(std::size_t count, absl::FunctionRef<void(std::size_t)> part) {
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

void Crew::help_until(absl::FunctionRef<bool()> done) {
  work_until([&] { return failed_ || done(); });
  throw_failure();
}

void Crew::work_until(absl::FunctionRef<bool()> done) {
  for (int idle_watches = 0; !done();) {
    if (watch([&] { return done() || do_chore(); })) {
      idle_watches = 0;
    } else if (++idle_watches >= kWatchesBeforeNap) {
      std::this_thread::sleep_for(kNap);
    }
  }
}

bool Crew::take_part() {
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

bool Crew::do_chore() try { return !failed_ && chore_(); } catch (...) {
  keep_failure();
  return false;
}

void Crew::follow() {
  for (std::uint32_t seen = news_; !stopping_; seen = news_) {
    if (watch([this] { return take_part() || do_chore(); })) continue;
    std::unique_lock lock(sleeping_);
    ++sleepers_;
    woken_.wait(lock, [&] { return news_ != seen; });
    --sleepers_;
  }
}

void Crew::wake(std::size_t threads) {
  ++news_;
  if (sleepers_ == 0) return;
  // Once the lock is free, each sleeper that missed the news is waiting.
  if (const std::lock_guard lock(sleeping_); sleepers_ == 0) return;
  if (threads >= sleepers_) return woken_.notify_all();
  for (; threads > 0; --threads) woken_.notify_one();
}

void Crew::keep_failure() {
  std::call_once(first_failure_, [this] { failure_ = std::current_exception(); });
  failed_ = true;
}

void Crew::throw_failure() {
  if (failed_) std::rethrow_exception(failure_);
}

}  // namespace harborline::replay

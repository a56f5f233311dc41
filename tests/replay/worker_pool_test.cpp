#include "replay/worker_pool.h"

#include "base/time.h"
#include "tests/base/error_of.h"

namespace harborline::replay {
namespace {

using testing::Each;

TEST(WorkerPool, DoesEachPartOnceAndEndsEachStepBeforeTheNext) {
  for (const std::size_t threads : {1, 2, 5}) {
    WorkerPool pool(threads, [] { return false; });
    std::vector<int> done(7);
    for (int step = 1; step <= 2000; ++step) {
      pool.step(done.size(), [&](std::size_t part) { ++done[part]; });
      ASSERT_THAT(done, Each(step));
    }
  }
}

TEST(WorkerPool, WakesAFollowerForATaskAndForAPart) {
  std::atomic<bool> has_task = false;
  WorkerPool pool(2, [&] { return has_task.exchange(false); });
  std::this_thread::sleep_for(20ms);
  has_task = true;
  pool.nudge();
  while (has_task) std::this_thread::yield();

  std::this_thread::sleep_for(20ms);
  std::atomic<int> begun = 0;
  std::array<std::thread::id, 2> threads;
  pool.step(threads.size(), [&](std::size_t part) {
    threads[part] = std::this_thread::get_id();
    for (++begun; begun < 2;) std::this_thread::yield();
  });
  EXPECT_NE(threads[0], threads[1]);
}

TEST(WorkerPool, ThrowsAPartsOrATasksFailureToTheLeader) {
  WorkerPool idle(3, [] { return false; });
  EXPECT_EQ(error_of([&] { idle.step(9, [](std::size_t) { throw Error("a part"); }); }), "a part");
  WorkerPool failing(3, []() -> bool { throw Error("a task"); });
  EXPECT_EQ(error_of([&] { failing.help_until([] { return false; }); }), "a task");
}

}  // namespace
}  // namespace harborline::replay

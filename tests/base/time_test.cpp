#include "base/time.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "base/one_instant.h"

namespace harborline {
namespace {

constexpr int kNoNamespaces = 2;

// A time namespace does to the kernel's clocks what an hour's suspend does.
int status_after_a_suspend() {
  const Instant before = read_clocks().mono;
  if (unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0) return kNoNamespaces;
  std::ofstream("/proc/self/timens_offsets") << "boottime 3600 0\n";
  if (setns(open("/proc/self/ns/time_for_children", O_RDONLY), CLONE_NEWTIME) != 0) return kNoNamespaces;
  return read_clocks().mono - before >= 1h ? 0 : 1;
}

TEST(Time, TimeOutsCountTheTimeThatTheMachineWasSuspended) {
  const pid_t child = fork();
  if (child == 0) _exit(status_after_a_suspend());
  int status = 0;
  waitpid(child, &status, 0);
  if (WEXITSTATUS(status) == kNoNamespaces) GTEST_SKIP() << "this user can't make a time namespace";
  EXPECT_EQ(status, 0);
}

TEST(Time, AWaitBetweenTheTwoClocksIsNoStepOfTheTimeOfDay) {
  for (const int held_up_at : {0, 1, 2, 3}) {
    Duration elapsed{};
    int readings = 0;
    const auto tick = [&] { return elapsed += readings++ == held_up_at ? 37ms : 0ms; };
    const Now now = read_one_instant([&] { return Now{Instant{tick()}, WallTime{tick()}}; });
    EXPECT_EQ(now.wall.time_since_epoch(), now.mono.time_since_epoch()) << held_up_at;
  }
}

}  // namespace
}  // namespace harborline

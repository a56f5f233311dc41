"""A node that runs its lanes, and has no time left for the thread that sends its feed."""

import os
import signal

import convoy
from machines import Machines
from rig import read_log
from test_client_clock import preloadable

# While the file that STARVE names exists, the main thread gets a core only when another sleeps to yield it.
SCARCE_CORE = """
#define _GNU_SOURCE
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#include <stdatomic.h>
#include <stdlib.h>
static atomic_int yields;
int nanosleep(const struct timespec* span, struct timespec* left) {
  ++yields;
  return syscall(SYS_nanosleep, span, left);
}
int epoll_wait(int set, struct epoll_event* events, int most, int wait_ms) {
  const int count = syscall(SYS_epoll_pwait, set, events, most, wait_ms, NULL, 8);
  const struct timespec moment = {0, 100000};
  while (gettid() == getpid() && !atomic_exchange(&yields, 0) && access(getenv("STARVE"), F_OK) == 0)
    syscall(SYS_nanosleep, &moment, NULL);
  return count;
}
"""


def test_a_starved_node_that_dies_has_fed_all_but_its_last_scenes(tmp_path, city):
    switch = tmp_path / "starve"
    scarce = os.environ | {"LD_PRELOAD": str(preloadable(tmp_path, SCARCE_CORE)), "STARVE": str(switch)}
    with Machines(tmp_path, city, nodes=1) as cluster:
        cluster.stop("n0")
        cluster.start("n0", environment=scarce)
        cluster.settle()
        drive = convoy.drive_honestly(cluster, 10)
        drive.wait_until(1)
        switch.touch()
        drive.wait_until(5)
        cluster.stop("n0")
        drive.wait_until(5.5)
        drive.process.send_signal(signal.SIGINT)
        drive.process.communicate()
    log = read_log(drive.log)
    answered = [one["t"] for one in log["delivery"] if one["latency_ms"]]
    assert max(answered) - min(answered) > 3, "its lanes were held up too"
    assert max(answered) - max(scene["t"] for scene in log["scene"]) < 2

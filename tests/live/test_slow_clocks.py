"""A slow clock behind a slow uplink misdates no fresh scene of a vehicle whose radio is quick."""

import json
import subprocess
import time
from contextlib import ExitStack

import convoy
from client_kit import enrol, kit, start_python
from rig import Cluster, eventually

SLOW_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && (time->tv_nsec -= 330000000) < 0) {
    time->tv_nsec += 1000000000;
    time->tv_sec -= 1;
  }
  return result;
}
"""

SLOW_UPLINK = """
#include <sys/syscall.h>
#include <unistd.h>
int sendmmsg(int socket, void* messages, unsigned count, int flags) {
  usleep(DELAY_MS * 1000);
  return syscall(SYS_sendmmsg, socket, messages, count, flags);
}
"""

SENDER = """
import sys, time
from client_kit import convoy, kit

with kit.Client(sys.argv[1]) as client:
    period = float(sys.argv[3])
    for _ in range(200):
        time.sleep(period - time.time() % period)
        client.submit(kit.Report(time.time(), *convoy.lat_lon(float(sys.argv[2]), 0), heading=90, speed=0))
"""


def preloadable(path, source):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=source, text=True, check=True)
    return str(path)


def keep_two_regions(city):
    plan = json.loads(city.read_text())
    plan["features"] = plan["features"][:2]
    for region, road in enumerate(plan["features"]):
        road["properties"]["harborline_region"] = region
    city.write_text(json.dumps(plan))


def worst_misdating_next_door(folder, city, monkeypatch, cars, uplink_ms, period_s):
    """The cars on road-0 have a slow uplink, and its leader's clock is 0.33 s slow.

    Returns how early a fresh scene is dated, beyond its whole round trip, for a car on road-1.
    That one has a quick radio, and its leader has a right clock.
    """
    keep_two_regions(city)
    slow_clock = preloadable(folder / "clock.so", SLOW_CLOCK)
    slow_uplink = preloadable(folder / "uplink.so", SLOW_UPLINK.replace("DELAY_MS", str(uplink_ms)))
    with Cluster(folder, city, nodes=3) as cluster, ExitStack() as closer:
        keys = [enrol(cluster, folder, f"slow-{index}") for index in range(cars)]
        quick = enrol(cluster, folder, "quick")
        leader = cluster.segment("road-0")["leader"]
        cluster.kill(leader)
        eventually(lambda: cluster.segment("road-0")["leader"] not in (leader, None))
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", slow_clock)
            cluster.run("up")
        eventually(lambda: cluster.segment("road-0")["leader"] == leader)
        for index, key in enumerate(keys):
            car = start_python(SENDER, key, 100 + 30 * index, period_s, LD_PRELOAD=slow_uplink)
            closer.enter_context(car)
            closer.callback(car.kill)
        time.sleep(8)
        client = closer.enter_context(kit.Client(quick))
        early_s = []
        for _ in range(10):
            sent = time.time()
            client.submit(kit.Report(sent, *convoy.lat_lon(900, 0), heading=90, speed=0))
            if (scene := client.read(timeout=0.2)) and not scene.stale:
                early_s.append(sent - scene.time - (time.time() - sent))
            time.sleep(0.5)
    assert early_s, "no scene was fresh"
    return max(early_s)


def test_a_corrected_clock_misdates_no_fresh_scene_next_door(tmp_path, city, monkeypatch):
    assert worst_misdating_next_door(tmp_path, city, monkeypatch, 4, 120, 0.2) <= 0.075


def test_a_clock_as_slow_as_the_uplink_misdates_no_fresh_scene(tmp_path, city, monkeypatch):
    assert worst_misdating_next_door(tmp_path, city, monkeypatch, 1, 343, 0.5) <= 0.075

"""Vehicles that date their reports rightly get fresh scenes, whatever their system clocks and rates."""

import subprocess

import pytest
from client_kit import enrol, output_of, start_python

SHIFTED_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock != CLOCK_REALTIME) return result;
  const long long shift = 1e9 * atof(getenv("SHIFT"));
  const long long now = time->tv_sec * 1000000000LL + time->tv_nsec + shift;
  *time = (struct timespec){now / 1000000000, now % 1000000000};
  return result;
}
"""

VEHICLE = """
import os, sys, time
from client_kit import convoy, kit

with kit.Client(sys.argv[1]) as client:
    for _ in range(60):
        now = time.time() - int(os.environ["SHIFT"])
        client.submit(kit.Report(now, *convoy.lat_lon(float(sys.argv[2]), 0), heading=90, speed=0))
        if (scene := client.read(timeout=0.1)) and not scene.stale:
            print(scene.time - now)
        time.sleep(0.09)
"""


def preloadable(folder, source):
    library = folder / "preload.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    return library


@pytest.mark.parametrize("shift", [2, -2])
def test_wrong_system_clocks_misdate_no_scene_and_stop_none(trio, tmp_path, shift):
    library = preloadable(tmp_path, SHIFTED_CLOCK)
    keys = [enrol(trio, tmp_path, f"car-{n}") for n in range(5)]
    cars = [start_python(VEHICLE, key, 1050 + 90 * n, LD_PRELOAD=library, SHIFT=str(shift if n else 0))
            for n, key in enumerate(keys)]
    for errors in [output_of(car) for car in cars]:
        assert len(errors) > 20 and max(abs(float(error)) for error in errors) < 0.5


SLOW_UPLINK = """
#include <sys/syscall.h>
#include <unistd.h>
int sendmmsg(int socket, void* messages, unsigned count, int flags) {
  usleep(70000);
  return syscall(SYS_sendmmsg, socket, messages, count, flags);
}
"""

SLOW_SENDER = """
import sys, time
from harborline import Client, Report

with Client(sys.argv[1]) as client:
    for _ in range(20):
        client.submit(Report(time.time(), 53.54, 9.971, heading=90, speed=0))
        if scene := client.read(timeout=0.2):
            print(scene.stale)
        time.sleep(0.4)
"""


def test_a_slow_sender_on_a_slow_uplink_gets_fresh_scenes(trio, tmp_path):
    car = start_python(SLOW_SENDER, enrol(trio, tmp_path), LD_PRELOAD=preloadable(tmp_path, SLOW_UPLINK))
    assert "False" in output_of(car)

"""A vehicle's system clock need not be right, so long as its reports' dates are."""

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
  if (clock == CLOCK_REALTIME) time->tv_sec += atoi(getenv("SHIFT"));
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


@pytest.mark.parametrize("shift", [2, -2])
def test_wrong_system_clocks_misdate_no_scene_and_stop_none(trio, tmp_path, shift):
    library = tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIFTED_CLOCK, text=True,
                   check=True)
    keys = [enrol(trio, tmp_path, f"car-{n}") for n in range(5)]
    cars = [start_python(VEHICLE, key, 1050 + 90 * n, LD_PRELOAD=library, SHIFT=str(shift if n else 0))
            for n, key in enumerate(keys)]
    for errors in [output_of(car) for car in cars]:
        assert len(errors) > 20 and max(abs(float(error)) for error in errors) < 0.5

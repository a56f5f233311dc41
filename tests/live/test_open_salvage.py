"""What a member's salvage does when it returns after an ordinary power cut."""

import os
import subprocess
import time

import convoy
import pytest
from liars import states
from machines import Machines
from rig import eventually
from test_after_operators import await_parked, dossier
from test_client_clock import preloadable
from test_lost_dossiers import stand

REASON = "seen-on-the-quay-camera"
# The power fails before a write with those words has reached this disk.
LATE_DISK = """
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  while (memmem(bytes, size, "seen-on-the-quay-camera", 23)) usleep(10000);
  return syscall(SYS_pwrite64, file, bytes, size, at);
}
ssize_t pwrite64(int file, const void* bytes, size_t size, off_t at) {
  return pwrite(file, bytes, size, at);
}
"""


def has_written(cluster, node):
    return any(REASON.encode() in file.read_bytes() for file in (cluster.folder(node) / "data").iterdir())


def slow_the_followers(cluster, region, library):
    """Gives the leader."""
    leader = next(one["leader"] for one in cluster.status()["regions"] if one["region"] == region)
    for node in set(cluster.names) - {leader}:
        cluster.stop(node)
        cluster.start(node, environment=os.environ | {"LD_PRELOAD": str(library)})
        cluster.settle()
    cluster.await_preferred_leaders()
    return leader


def start_all_but(cluster, late):
    cluster.start(*(set(cluster.names) - {late}))
    eventually(lambda: all(one["leader"] for one in cluster.status()["regions"]))


def bring_back(cluster, late):
    cluster.start(late)
    cluster.settle()
    time.sleep(3)


def cut_the_power_in_a_hold(cluster, library):
    """Only the leader's disk has the hold. Gives that node."""
    leader = slow_the_followers(cluster, await_parked(cluster, "hider"), library)
    command = [cluster.program, "flags", "hold", "hider-1", "--reason", REASON, "--dir", cluster.dir]
    with subprocess.Popen(command) as hold:
        try:
            eventually(lambda: has_written(cluster, leader))
            cluster.stop(*cluster.names)
        finally:
            hold.kill()
    return leader


@pytest.mark.parametrize("trigger", [False, True])
def test_a_clear_after_a_power_cut_stands_when_the_last_member_returns(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=5) as cluster:
        convoy.catch_liars(cluster)
        late = cut_the_power_in_a_hold(cluster, preloadable(tmp_path, LATE_DISK))
        start_all_but(cluster, late)
        if not trigger:
            bring_back(cluster, late)
        cluster.run("flags clear", "hider-1", "--reason", "a false flag")
        assert dossier(cluster, "hider")["trust"] == 0.9
        if trigger:
            bring_back(cluster, late)
        assert stand(cluster, 200, seconds=2) == {(0.9, 0)}


def cut_the_power_in_a_flag(cluster, library):
    """A flag's record has its road's name, and only the leader's disk has the first. Gives that node."""
    leader = slow_the_followers(cluster, cluster.segment(REASON)["region"], library)
    folder = cluster.dir.parent
    drive = cluster.drive(convoy.write_reports(folder / "first.jsonl", (1, 8)), folder / "first.log")
    try:
        eventually(lambda: has_written(cluster, leader))
        cluster.stop(*cluster.names)
    finally:
        drive.process.kill()
        drive.process.communicate()
    return leader


@pytest.mark.parametrize("trigger", [False, True])
def test_a_cleared_vehicle_is_not_flagged_again_when_the_last_member_returns(tmp_path, city, trigger):
    city.write_text(city.read_text().replace("road-0", REASON))
    with Machines(tmp_path, city, nodes=5) as cluster:
        late = cut_the_power_in_a_flag(cluster, preloadable(tmp_path, LATE_DISK))
        start_all_but(cluster, late)
        convoy.catch_liars(cluster)
        if not trigger:
            bring_back(cluster, late)
        cluster.run("flags clear", *states(cluster), "--reason", "their sensors were replaced")
        assert convoy.flagged_in(convoy.drive_honestly(cluster).finish()) == set()
        if trigger:
            bring_back(cluster, late)
        assert convoy.flagged_in(convoy.drive_honestly(cluster).finish()) == set(), states(cluster)

"""What the archive keeps while the date is wrong."""

import os
import signal
import subprocess
import time

import convoy
import pytest
from machines import Machines
from open_bug import require
from rig import PROGRAM, harborline
from test_client_clock import SHIFTED_CLOCK, preloadable

DAY_S = 86400


def keep_for_a_day(cluster, path, meanwhile, environment=None):
    command = [PROGRAM, "archive", "keep", path, "--dir", cluster.dir, "--max-days", "1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=environment) as keeper:
        try:
            require(keeper.stderr.readline() == "archiving\n", "the keeper did not start")
            meanwhile()
        finally:
            keeper.send_signal(signal.SIGINT)


def has_scenes(path):
    return '"frame"' in harborline("archive", "show", path, "--segment", "road-0", check=False).stdout


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_two_dates_that_are_behind_drop_nothing_recent(tmp_path, city, trigger):
    path, clock = tmp_path / "archive", {"LD_PRELOAD": str(preloadable(tmp_path, SHIFTED_CLOCK))}
    with Machines(tmp_path, city, nodes=1) as cluster:
        keep_for_a_day(cluster, path, lambda: convoy.drive_honestly(cluster).finish())
        require(has_scenes(path), "nothing was archived")
        for days_behind in (30, 29 if trigger else 28, 0):
            environment = os.environ | clock | {"SHIFT": str(-days_behind * DAY_S)}
            cluster.stop("n0")
            cluster.start("n0", environment=environment)
            cluster.settle()
            keep_for_a_day(cluster, path, lambda: time.sleep(3), environment)
    assert has_scenes(path)

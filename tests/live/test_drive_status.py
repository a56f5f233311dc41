"""`drive`'s exit status."""

import signal
import subprocess
import time
from contextlib import suppress

import convoy
import pytest
from rig import PROGRAM, ROOT, Cluster, harborline, read_log


@pytest.mark.parametrize("trigger", [False, True])
def test_drive_plays_all_of_a_second_simulation_or_fails(tmp_path, trigger):
    city, reports, log = (tmp_path / name for name in ("city.geojson", "reports", "log"))

    def simulate(seed):
        scenario = ["--scenario", ROOT / "scenarios" / "town.toml", "--duration", 1, "--seed", seed]
        harborline("simulate", *scenario, "--city", city, "--reports", reports)

    simulate(1)
    with Cluster(tmp_path, city, nodes=1) as cluster:
        cluster.run("drive", "--reports", reports, "--out", log)
        simulate(2 if trigger else 1)
        driven = cluster.run("drive", "--reports", reports, "--out", log, check=False)
    assert driven.returncode != 0 or len(read_log(log)["delivery"]) == len(reports.read_text().splitlines())


def test_a_drive_that_is_stopped_leaves_a_log_that_check_can_read(trio, city, tmp_path):
    drive = trio.drive(convoy.write_reports(tmp_path / "reports", (0, 20)), tmp_path / "log")
    drive.wait_until(1)
    drive.process.terminate()
    drive.process.communicate()
    assert drive.process.returncode == -signal.SIGTERM
    harborline("check", "--city", city, "--log", drive.log)


@pytest.mark.parametrize("trigger", [False, True])
def test_sigterm_ends_a_drive_whose_log_is_not_being_read(tmp_path, city, trigger):
    reports = convoy.write_reports(tmp_path / "reports", (0, 20))
    with Cluster(tmp_path, city, nodes=1) as cluster:
        command = [PROGRAM, "drive", "--dir", cluster.dir, "--reports", reports, "--out", "-"]
        log = subprocess.PIPE if trigger else subprocess.DEVNULL
        with subprocess.Popen(command, stdout=log, stderr=subprocess.PIPE, text=True) as drive:
            if "playing\n" not in drive.stderr:
                raise RuntimeError("drive never started")
            time.sleep(3)  # The pipe is full by then.
            drive.terminate()
            with suppress(subprocess.TimeoutExpired):
                drive.wait(4)
            drive.kill()
    assert drive.returncode == -signal.SIGTERM

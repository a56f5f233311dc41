"""An archive that 0.6.0 began, and that this release goes on keeping."""

import signal
import subprocess
import time

import convoy
import pytest
from rig import PROGRAM, harborline
from test_upgrade_steps import released


def keep(program, cluster, path, seconds, *limits):
    command = [program, "archive", "keep", path, "--dir", cluster.dir, *limits]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as keeper:
        try:
            assert keeper.stderr.readline() == "archiving\n"
            time.sleep(seconds)
        finally:
            keeper.send_signal(signal.SIGINT)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_max_days_drops_every_report_that_is_older(trio, tmp_path, trigger):
    path = tmp_path / "archive"
    drive = convoy.drive_honestly(trio, 17)
    keep(released("0.6.0") if trigger else PROGRAM, trio, path, 16)
    drive.finish()
    ended = time.time()
    show = ("archive", "show", path, "--segment", "road-1", "--since", ended - 60, "--reports", "-")
    assert "hider" in harborline(*show, check=False).stdout

    time.sleep(2)
    keep(PROGRAM, trio, path, 3, "--max-days", "0.00001")
    assert harborline(*show, check=False).stdout.count("hider") == 0

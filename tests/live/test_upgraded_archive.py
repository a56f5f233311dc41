"""An archive that 0.6.0 began, and that this release goes on keeping."""

import time

import convoy
import pytest
from rig import PROGRAM, harborline
from test_archive import archiving
from test_upgrade_steps import released


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_max_days_drops_every_report_that_is_older(trio, tmp_path, trigger):
    path = tmp_path / "archive"
    drive = convoy.drive_honestly(trio, 17)
    with archiving(trio, path, program=released("0.6.0") if trigger else PROGRAM):
        time.sleep(16)
    drive.finish()
    ended = time.time()
    show = ("archive", "show", path, "--segment", "road-1", "--since", ended - 60, "--reports", "-")
    assert "hider" in harborline(*show, check=False).stdout

    time.sleep(2)
    with archiving(trio, path, "--max-days", "0.00001"):
        time.sleep(3)
    assert harborline(*show, check=False).stdout.count("hider") == 0

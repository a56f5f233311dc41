"""An open bug of stopping `drive`. See journal/bug-YT1-*.md."""

import signal
import subprocess
import time
from contextlib import suppress

import convoy
from open_bug import with_control
from rig import PROGRAM, Cluster


@with_control("YT1: drive waits for its log's reader before it obeys a signal")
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

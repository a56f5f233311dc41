"""Open bugs in which an operator's act is undone, or does less or more than it says."""

import os
import signal
import subprocess
import time

import convoy
from open_bug import require, with_control
from rig import PROGRAM, Cluster, harborline, read_log
from test_client_clock import SHIFTED_CLOCK, preloadable


def for_the_convoy(cluster, command, **columns):
    rows = [["name", *columns]] + [[name, *columns.values()] for name in convoy.CONNECTED]
    cluster.run(command, "--csv", "-", "--out", cluster.dir.parent / "keys",
                stdin="".join(",".join(row) + "\n" for row in rows))


def with_clock(folder, shift_s):
    return os.environ | {"LD_PRELOAD": str(preloadable(folder, SHIFTED_CLOCK)), "SHIFT": str(shift_s)}


@with_control("OC7: holes are dated by the keeper's clock, and scenes by the nodes'")
def test_an_archive_with_a_wrong_clock_marks_the_time_that_it_lacks(trio, tmp_path, trigger):
    path, clock = tmp_path / "archive", with_clock(tmp_path, 4 if trigger else 0)
    drive = convoy.drive_honestly(trio, 9)
    with subprocess.Popen([PROGRAM, "archive", "keep", path, "--dir", trio.dir], env=clock,
                          stderr=subprocess.PIPE) as keeper:
        keeper.stderr.readline()
        time.sleep(4.5)
        keeper.send_signal(signal.SIGINT)
    stopped = time.time()
    drive.finish()
    period = ("--since", stopped + 0.5, "--until", stopped + 1.5, "--out", tmp_path / "shown")
    shown = harborline("archive", "show", path, "--segment", "road-1", *period, check=False)
    assert shown.returncode != 0 or read_log(tmp_path / "shown")["scene"]


@with_control("OC8: `prove` passes regions by name, and a segment's name comes first")
def test_prove_hears_its_fleet_whatever_the_roads_are_called(tmp_path, city, trigger):
    if trigger:
        city.write_text(city.read_text().replace('"road-5"', '"r1"'))
    with Cluster(tmp_path, city, nodes=3) as cluster:
        for_the_convoy(cluster, "enrol", make="acme")
        drive = cluster.drive(convoy.write_reports(tmp_path / "sent", (30, 38)), tmp_path / "log")
        said = cluster.run("prove", "--make", "acme", "--seconds", 3, check=False)
        drive.finish()
    require("Nothing was changed" in said.stdout, said.stderr)
    assert "None of its vehicles reported" not in said.stdout

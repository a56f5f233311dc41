"""The audit, the archive and `prove` give what they say, and destroy no earlier copy."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import convoy
import pytest
from rig import PROGRAM, Cluster, eventually, harborline, read_log
from test_archive import archiving
from test_backup import flags_of
from test_client_clock import SHIFTED_CLOCK, preloadable
from trial import end

either_way = pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])


def for_the_convoy(cluster, command, **columns):
    rows = [["name", *columns]] + [[name, *columns.values()] for name in convoy.CONNECTED]
    cluster.run(command, "--csv", "-", "--out", cluster.dir.parent / "keys",
                stdin="".join(",".join(row) + "\n" for row in rows))


def with_clock(folder, shift_s):
    return os.environ | {"LD_PRELOAD": str(preloadable(folder, SHIFTED_CLOCK)), "SHIFT": str(shift_s)}


@either_way
def test_the_audit_has_every_flag_that_is_in_force(trio, tmp_path, trigger):
    convoy.catch_liars(trio)
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "hider")
    trio.run("rekey", "hider", "--out", tmp_path)
    assert flags_of(trio)["hider-1"]["open"], "the flag is not listed"
    assert "hider-1" in trio.run("audit").stdout


@either_way
def test_one_start_with_a_wrong_date_empties_no_archive(trio, tmp_path, trigger):
    def kept():
        said = harborline("archive", "holes", path, "--json", check=False).stdout
        return said and json.loads(said)["kept"]

    path, clock = tmp_path / "archive", with_clock(tmp_path, 30 * 86400 if trigger else 0)
    with archiving(trio, path):
        convoy.drive_honestly(trio).finish()
    began = eventually(kept)["from"]
    with subprocess.Popen([PROGRAM, "archive", "keep", path, "--dir", trio.dir], env=clock,
                          stderr=subprocess.PIPE) as keeper:
        keeper.stderr.readline()
        keeper.send_signal(signal.SIGINT)
    assert kept()["from"] == began


@either_way
def test_an_audit_after_a_loss_keeps_the_export_that_has_the_lost_records(trio, tmp_path, trigger):
    export = ("audit", "--out", tmp_path / "audit.csv", "--evidence", tmp_path / "evidence")
    convoy.catch_liars(trio)
    trio.run(*export)
    before = {name: (tmp_path / name).read_bytes() for name in ("audit.csv", "evidence")}
    end(trio, *trio.names)
    for node in trio.names:
        shutil.rmtree(trio.folder(node) / "data")
    trio.run("up", "--timeout", 3, check=False)
    if trigger:
        trio.run("vouch", "--all-stuck", "--reason", "the disks are lost")
    assert trio.run(*export, check=False).returncode == (0 if trigger else 1)
    suffix = ".before-loss-1" if trigger else ""
    assert {name: (tmp_path / (name + suffix)).read_bytes() for name in before} == before
    assert all(b"hider-1" in content for content in before.values())


@either_way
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


@either_way
def test_prove_hears_its_fleet_whatever_the_roads_are_called(tmp_path, city, trigger):
    if trigger:
        city.write_text(city.read_text().replace('"road-5"', '"r1"'))
    with Cluster(tmp_path, city, nodes=3) as cluster:
        for_the_convoy(cluster, "enrol", make="acme")
        drive = cluster.drive(convoy.write_reports(tmp_path / "sent", (30, 38)), tmp_path / "log")
        said = cluster.run("prove", "--make", "acme", "--seconds", 3, check=False)
        drive.finish()
    assert "Nothing was changed" in said.stdout, said.stderr
    assert "None of its vehicles reported" not in said.stdout


def test_prove_outlasts_an_outage(trio):
    command = [PROGRAM, "prove", "--dir", trio.dir, "--make", "default", "--seconds", "6"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as prover:
        eventually(lambda: has_a_sample(prover))
        end(trio, *trio.names)
        assert "None of its vehicles reported" in prover.stdout.read()
    assert prover.returncode == 1


def has_a_sample(process):
    with suppress(FileNotFoundError):
        return any(file.readlink().name.endswith("(deleted)")
                   for file in Path(f"/proc/{process.pid}/fd").iterdir() if int(file.name) > 2)

"""What a restore does to a cleared flag and to a repeated enrolment, and whom `vehicles` leaves out."""

import json
import shutil

import liars
import pytest
from open_bug import require, with_control
from rig import Cluster, eventually
from sketch import Sketch, Vehicle


@pytest.fixture
def sole(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        yield cluster


def dossier_of(cluster, name):
    return json.loads(cluster.run("dossier", name, "--json", check=False).stdout or "null")


def play(cluster, reports):
    path = cluster.dir.parent / "reports.jsonl"
    path.write_text("".join(json.dumps(report) + "\n" for report in reports))
    return cluster.drive(path, path.with_suffix(".log")).process


def dossier_once_it_drives(cluster, name):
    """It meets no witnesses, so a probation does not end."""
    with play(cluster, Sketch([Vehicle(name, (100, 0))], seconds=60).reports()) as drive:
        try:
            return eventually(lambda: dossier_of(cluster, name))
        finally:
            drive.kill()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_restore_reopens_no_cleared_flag_of_an_erased_vehicle(sole, tmp_path, trigger):
    liars.catch(sole, ["bus"])
    sole.run("backup", "--out", tmp_path / "backup")
    sole.run("flags clear", "bus-1", "--reason", "a loose camera")
    sole.run("erase", "bus") if trigger else sole.run("revoke", "--vehicle", "bus")
    sole.run("down")
    sole.run("restore", "--from", tmp_path / "backup")
    sole.run("up")
    sole.run("rekey", "bus", "--out", tmp_path)
    open_flags = eventually(lambda: dossier_of(sole, "bus"))["open_flags"]
    assert open_flags == []


@with_control("UP2: an enrolment that is repeated after a restore is taken for a newcomer's")
def test_a_vehicle_that_drove_before_a_restore_is_on_probation_though_enrolled_again(sole, tmp_path, trigger):
    sole.run("backup", "--out", tmp_path / "backup")
    sole.run("enrol", "bus", "--out", tmp_path / "keys")
    dossier_once_it_drives(sole, "bus")
    sole.run("down")
    lost = shutil.move(sole.dir, tmp_path / "lost")
    sole.dir.mkdir()
    shutil.copy(lost / "authority.key", sole.dir)
    sole.run("restore", "--from", tmp_path / "backup")
    sole.run("up")
    if trigger:
        sole.run("enrol", "bus", "--out", tmp_path / "keys-again")
    dossier = dossier_once_it_drives(sole, "bus")
    assert dossier["on_probation"]


def test_vehicles_lists_one_whose_reports_are_all_too_late(sole):
    reports = Sketch([Vehicle("punctual", (100, 0)), Vehicle("tardy", (300, 0))], seconds=90).reports()
    for report in reports:
        report["arrives"] = report["t"] + (1.5 if report["vehicle"] == "tardy" else 0)

    def whole_list():
        said = sole.run("vehicles", "--seconds", 5, "--json", check=False)
        return said.returncode == 0 and (answer := json.loads(said.stdout))["heard"] and answer

    with play(sole, sorted(reports, key=lambda report: report["arrives"])) as drive:
        try:
            # The first watch may have ended just as the drive began.
            eventually(whole_list, timeout=60)
            answer = eventually(whole_list, timeout=60)
            require(drive.poll() is None, "the drive has ended")
        finally:
            drive.kill()
    assert "tardy" in [one["vehicle"] for one in answer["vehicles"]]

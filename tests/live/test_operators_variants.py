"""Gateways' groups, repeated restores and the archive's oldest second."""

import json
import signal
import subprocess

import convoy
import pytest
from client_kit import enrol
from machines import Machines, is_served
from rig import PROGRAM, Cluster, harborline
from test_after_operators import dossier
from test_backup import back_up, burn, forwarding, restore
from test_binding import add

either_way = pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])


@either_way
def test_a_group_from_an_outage_verifies_nothing_once_its_gateway_is_independent(trio, tmp_path, trigger):
    if trigger:
        trio.run("down")
    fleet = "name,group\n" + "".join(f"{name},transit\n" for name in convoy.CONNECTED)
    trio.run("enrol", "--csv", "-", "--out", tmp_path / "keys", stdin=fleet)
    trio.run("up")
    trio.settle()
    senders = "".join(f"{name},sdsm\n" for name in convoy.CONNECTED)
    add(trio, "city", senders)
    add(trio, "city", senders, "--independent")
    scenes = convoy.drive_honestly(trio, 3).finish()["scene"]
    assert {one["status"] for scene in scenes for one in scene["objects"]} == {"unverified"}


def test_a_group_that_a_list_stated_outlasts_a_blank_cell_and_the_gateways_own_does_not(trio, tmp_path):
    def groups_after(rows, *options):
        (tmp_path / "senders.csv").write_text("name,format,group\n" + rows)
        trio.run("gateways add", "city", "--senders", tmp_path / "senders.csv", "--out", tmp_path, *options)
        convoy.drive_honestly(trio).finish()
        return [dossier(trio, name)["group"] for name in ("hider", "inventor")]

    assert groups_after("hider,sdsm,transit\ninventor,sdsm,\n") == ["transit", "transit"]
    assert groups_after("hider,sdsm,\ninventor,sdsm,\n", "--independent") == ["transit", None]


@either_way
def test_a_restore_that_is_run_again_lists_the_addresses_that_vehicles_know(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        key = enrol(cluster, tmp_path)
        backup, _ = back_up(cluster)
        burn(cluster)
        if trigger:
            (tmp_path / "mistaken").write_text("".join(f"{name} 127.0.0.9{name}\n" for name in "123"))
            cluster.run("restore", "--from", backup, "--nodes-file", tmp_path / "mistaken")
        rules = restore(cluster, backup, {"a": 10, "b": 11, "c": 12})["forward"]
        with forwarding([rule for rule in rules if rule["from"].startswith("127.0.0.1:")]):
            assert is_served(key, reports=80)


@either_way
def test_an_archive_at_its_limit_has_the_first_second_that_it_claims(tmp_path, city, trigger):
    path, kept_reports = tmp_path / "archive", tmp_path / "kept"
    with Cluster(tmp_path, city, nodes=4) as cluster:
        cluster.run("nodes drain", "n3")
        cluster.settle()
        drive = convoy.drive_honestly(cluster, 12)
        limit = ["--max-days", "0.00001"] * trigger
        command = [PROGRAM, "archive", "keep", path, "--dir", cluster.dir, *limit]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as keeper:
            try:
                keeper.stderr.readline()
                cluster.signal("n3", signal.SIGSTOP)
                drive.wait_until(drive.elapsed() + 7.5)
            finally:
                keeper.send_signal(signal.SIGINT)
                keeper.wait()
                cluster.signal("n3", signal.SIGCONT)
        drive.process.communicate()
    first = json.loads(harborline("archive", "holes", path, "--json").stdout)["kept"]["from"]
    asked = ("--segment", "road-3", "--until", first + 0.9, "--reports", kept_reports)
    shown = harborline("archive", "show", path, *asked, check=False)
    assert shown.returncode == 1 or "loner" in kept_reports.read_text()

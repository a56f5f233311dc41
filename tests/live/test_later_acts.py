"""Erasures and withdrawals hold, and undo nothing else, with wrong clocks and beside the last release."""

import csv
import os
import shutil
import subprocess
import time
from contextlib import suppress

import convoy
import pytest
from machines import Machines
from open_bug import require
from releases import released
from rig import PROGRAM, harborline
from standard_fleet import bind, town, weights_in
from test_backup import back_up, burn, flags_of, keep_only_the_authority, restore
from test_client_clock import SHIFTED_CLOCK, preloadable

SMALL = ("--set", "liars=[]", "--set", "traffic.connected=8", "--duration", 3)


def first_vehicle(whole_list):
    rows = list(csv.DictReader(whole_list.read_text().splitlines()))
    return rows[0]["vehicle"], [row["pseudonym"] for row in rows if row["vehicle"] == rows[0]["vehicle"]]


def set_expiry(cluster, vehicle, pseudonyms, date):
    lines = "".join(f"{vehicle},{pseudonym},{date}\n" for pseudonym in pseudonyms)
    cluster.run("bind", "--csv", "-", "--out", cluster.dir.parent,
                stdin="vehicle,pseudonym,expires\n" + lines)


def start_upgraded_nodes(cluster):
    """The last release has founded it, so it can still go back."""
    cluster.program = PROGRAM
    cluster.run("nodes restart")


def weighed(send):
    time.sleep(1)  # The gateway looks at its files four times a second.
    log = send("udp")
    # After a restore, those that would have weight must first earn it.
    entries = [one for scene in log["scene"] for one in scene["vehicles"]]
    earning = {one["vehicle"] for one in entries if one.get("cause") == "probation"}
    vehicles = set(weights_in(log)) | earning
    require(vehicles, "no vehicle had weight")
    return vehicles


@pytest.mark.parametrize("trigger", [False, True])
def test_revoking_a_rekeyed_vehicle_keeps_the_evidence_against_it(trio, tmp_path, trigger):
    trio.run("enrol", "hider", "--out", tmp_path)
    clock = {"LD_PRELOAD": str(preloadable(tmp_path, SHIFTED_CLOCK)), "SHIFT": "2" if trigger else "0"}
    subprocess.run([PROGRAM, "erase", "--dir", trio.dir, "hider"], env=os.environ | clock, check=True)
    trio.run("rekey", "hider", "--out", tmp_path)
    time.sleep(2)
    convoy.catch_liars(trio)
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    witnesses = flags_of(trio)["hider-1"]["witnessed_by"]
    require(witnesses, "the flag has no witness")
    trio.run("revoke", "--vehicle", "hider")
    time.sleep(3)
    assert flags_of(trio).get("hider-1", {}).get("witnessed_by") == witnesses


@pytest.mark.parametrize("trigger", [False, True])
def test_a_pseudonym_that_was_bound_and_withdrawn_after_the_backup_stays_out(tmp_path, trigger):
    with town(tmp_path, *SMALL) as (cluster, send):
        whole_list = tmp_path / "kit" / "pseudonyms.csv"
        before, _ = back_up(cluster, "before")
        bind(cluster)
        after, _ = back_up(cluster, "after")
        stolen, pseudonyms = first_vehicle(whole_list)
        set_expiry(cluster, stolen, pseudonyms, "2020-01-01")
        latest = shutil.copy(cluster.dir / "cluster", tmp_path / "latest")
        cluster.run("down")
        keep_only_the_authority(cluster)
        cluster.run("restore", "--from", before if trigger else after, "--cluster", latest)
        cluster.run("up")
        for options in (["--force"], []):
            cluster.run("bind", "--csv", whole_list, "--out", tmp_path, *options)
        vehicles = weighed(send)
    assert stolen not in vehicles


@pytest.mark.parametrize("trigger", [False, True])
def test_withdrawals_by_both_releases_leave_a_vehicles_other_pseudonyms(tmp_path, trigger):
    old = released()
    with town(tmp_path, *SMALL, program=old) as (cluster, send):
        start_upgraded_nodes(cluster)
        bind(cluster)
        honest, _ = first_vehicle(tmp_path / "kit" / "pseudonyms.csv")
        spares = ["00000000000000a1", "00000000000000a2"]
        set_expiry(cluster, honest, spares, time.strftime("%F", time.gmtime(time.time() + 7 * 86400)))
        set_expiry(cluster, honest, spares[:1], "2020-01-01")
        cluster.run("operators add", "maria", "--role", "viewer", "--out", tmp_path / "maria")
        cluster.program = old if trigger else PROGRAM
        cluster.run("nodes restart")
        set_expiry(cluster, honest, spares[1:], "2020-01-01")
        cluster.program = PROGRAM
        cluster.run("nodes restart")
        require(honest in weighed(send), "it had no weight even before the viewer came")
        harborline("status", "--dir", tmp_path / "maria")
        vehicles = weighed(send)
    assert honest in vehicles


@pytest.mark.parametrize("trigger", [False, True])
def test_nodes_of_both_releases_agree_on_the_cluster_file_after_a_publication(tmp_path, city, trigger):
    old = released()
    with Machines(tmp_path, city, nodes=3, program=old) as cluster:
        cluster.run("enrol", "mayor", "--out", tmp_path)
        backup, _ = back_up(cluster)
        cluster.run("revoke", "--vehicle", "mayor")
        maria = shutil.copytree(cluster.dir, tmp_path / "maria")
        burn(cluster)
        keep_only_the_authority(cluster)
        restore(cluster, backup, {"n0": 0, "n1": 1, "n2": 2})
        cluster.stop(*cluster.names)
        cluster.program = PROGRAM
        cluster.start(*cluster.names)
        cluster.settle()
        cluster.run("erase" if trigger else "revoke", *([] if trigger else ["--vehicle"]), "mayor")
        cluster.stop("n2")
        cluster.program = old
        cluster.start("n2")
        cluster.settle()
        harborline("status", "--dir", maria, "--wait", 10, program=old)
        cluster.program = PROGRAM
        with suppress(subprocess.TimeoutExpired):
            cluster.run("publish", timeout=12)
        files = {(cluster.folder(node) / "cluster").read_bytes() for node in cluster.names}
    assert len(files) == 1


@pytest.mark.parametrize("trigger", [False, True])
def test_an_erasure_asks_for_no_backup_to_be_removed(trio, tmp_path, trigger):
    trio.run("backup", "--out", trio.dir / ("cluster.backup" if trigger else "monday.backup"))
    trio.run("enrol", "mayor", "--out", tmp_path)
    said = trio.run("erase", "mayor", check=False).stdout
    assert "old copy of the cluster file" not in said

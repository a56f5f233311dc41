"""What must hold when a restore knows less than the cluster did."""

import hashlib
import json
import shutil
import subprocess

import convoy
import pytest
from client_kit import enrol
from liars import assert_no_weight_for
from machines import Machines, is_served
from rig import PROGRAM, Cluster, eventually, harborline
from test_after_operators import dossier
from test_backup import back_up, burn, flags_of, keep_only_the_authority, restore
from test_erasure import files_that_name, witnesses_against_the_inventor
from test_lost_dossiers import members_of, stand
from trial import copy_disk, forget_rows, swap_disk


@pytest.fixture
def machines(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        yield cluster


def operators_copy(cluster):
    return shutil.copytree(cluster.dir, cluster.dir.parent / "maria", ignore=shutil.ignore_patterns("nodes"))


def test_a_backup_has_the_flag_that_a_dossier_lacks(tmp_path):
    with Cluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", road_count=20), nodes=10) as cluster:
        cluster.settle()
        cluster.run("down")
        copies = {node: copy_disk(cluster, node) for node in cluster.names}
        cluster.run("up")
        cluster.settle()
        convoy.catch_liars(cluster)
        home = int.from_bytes(hashlib.blake2b(b"vehicle:hider", digest_size=16).digest()[:8], "little") % 20
        stand(cluster, 500 * home + 250, seconds=3)
        members = members_of(cluster, dossier(cluster, "hider")["holder"])
        cluster.kill(*cluster.names)
        forget_rows(cluster)
        for node in members:
            swap_disk(cluster, node, copies[node])
        cluster.run("up")
        backup, _ = back_up(cluster)
        cluster.run("down")
        keep_only_the_authority(cluster)
        cluster.run("restore", "--from", backup)
        cluster.run("up")
        assert_no_weight_for(cluster)


def test_a_forced_restore_needs_the_file_of_a_node_that_refuses_it(machines, tmp_path):
    keys = {name: enrol(machines, tmp_path, name) for name in ("honest", "stolen")}
    backup, _ = back_up(machines)
    machines.run("revoke", "--vehicle", "stolen")
    machines.stop("n1", "n2")
    keep_only_the_authority(machines)
    refused = machines.run("restore", "--from", backup, "--force", check=False)
    assert refused.returncode == 2 and "running on n0" in refused.stderr
    options = ("--force", "--cluster", machines.folder("n0") / "cluster")
    restore(machines, backup, {"a": 1, "b": 2, "c": 12}, *options)
    machines.stop("n0")
    assert is_served(keys["honest"], reports=200) and not is_served(keys["stolen"])


def test_a_restore_that_revokes_keys_can_be_repeated(trio, tmp_path):
    (tmp_path / "senders.csv").write_text("name,format,topic\nbus,sdsm,v2x/bus\n")
    trio.run("gateways add", "depot", "--senders", tmp_path / "senders.csv", "--out", tmp_path)
    trio.run("operators add", "eve", "--out", tmp_path / "eve")
    backup, _ = back_up(trio)
    trio.run("down")
    for _ in range(2):
        trio.run("restore", "--from", backup, "--revoke-operator", "eve", "--revoke-gateway", "depot")
    assert trio.run("restore", "--from", backup, "--revoke-operator", "eev", check=False).returncode == 2
    trio.run("up")
    assert harborline("flags", "list", "--dir", tmp_path / "eve", check=False).returncode != 0


def test_a_vehicle_that_knows_only_nodes_from_after_the_backup_is_served(machines, tmp_path):
    backup, _ = back_up(machines)
    for node in reversed(machines.names):
        machines.replace(node)
    key = enrol(machines, tmp_path)
    burn(machines)
    keep_only_the_authority(machines)
    restore(machines, backup, {"n0": 0, "n1": 1, "n2": 2})
    assert is_served(key, reports=400)


def test_the_heir_of_many_is_found_by_operators_and_stops_old_nodes(tmp_path):
    with Machines(tmp_path, convoy.write_city(tmp_path / "city.geojson", road_count=3), nodes=18) as cluster:
        maria = operators_copy(cluster)
        backup, _ = back_up(cluster)
        ashes = burn(cluster)
        restore(cluster, backup, {"n0": 0})
        harborline("status", "--dir", maria, "--wait", 30)
        old = subprocess.run([PROGRAM, "node", "--dir", ashes / "n1"], capture_output=True, timeout=60)
        assert old.returncode == 3


def test_status_tells_of_a_name_that_a_late_erasure_leaves_until_a_publication(trio, tmp_path):
    enrol(trio, tmp_path, "the-mayors-car")
    backup, _ = back_up(trio)
    trio.run("erase", "the-mayors-car")
    maria = operators_copy(trio)
    trio.run("down")
    keep_only_the_authority(trio)
    trio.run("restore", "--from", backup)
    trio.run("up")
    eventually(lambda: "`harborline publish`" in harborline("status", "--dir", maria, check=False).stdout)
    eventually(lambda: trio.status()["has_erased_name"])
    trio.run("publish")
    eventually(lambda: not files_that_name("the-mayors-car", trio.dir))
    assert not trio.status()["has_erased_name"]


def test_a_late_erasure_takes_the_evidence_of_a_vehicle_that_was_rekeyed_since(trio, tmp_path):
    convoy.catch_liars(trio)
    backup, _ = back_up(trio)
    witnesses = witnesses_against_the_inventor(trio) - {"hider"}
    erased = ("hider", witnesses.pop())
    trio.run("erase", *erased)
    for name in erased:
        trio.run("rekey", name, "--out", tmp_path)
    maria = operators_copy(trio)
    trio.run("down")
    keep_only_the_authority(trio)
    trio.run("restore", "--from", backup)
    trio.run("up")
    assert flags_of(trio)["hider-1"]["witnessed_by"]
    eventually(lambda: harborline("status", "--dir", maria, check=False)
               and witnesses_against_the_inventor(trio) == witnesses)
    eventually(lambda: not flags_of(trio).get("hider-1", {}).get("witnessed_by"))
    convoy.assert_liars_remembered(trio)


def test_an_erasure_reaches_or_names_the_drafts_that_crashes_left(machines, tmp_path):
    enrol(machines, tmp_path, "the-mayors-car")
    switch = machines.restart_with_a_disk_that_can_hang("n2")
    switch.touch()
    machines.run("publish")
    eventually(lambda: list(machines.folder("n2").glob("cluster.*")))
    machines.stop("n2")
    machines.start("n2")
    machines.settle()
    of_0_6_0 = shutil.copy(machines.folder("n1") / "cluster", machines.folder("n1") / "cluster.Xy12zQ")
    left = json.loads(machines.run("erase", "the-mayors-car", "--json", check=False).stdout)["left"]
    assert left == [f"n1: remove {of_0_6_0}, which is an old copy of the cluster file"]
    of_0_6_0.unlink()
    machines.run("erase", "the-mayors-car")
    assert not any(files_that_name("the-mayors-car", machines.machine(node)) for node in machines.names)

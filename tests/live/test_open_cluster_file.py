"""Open bugs of the cluster file: where it is stored, rivals that list other nodes, and going back."""

import json
import os
import shutil
import signal
import time

import pytest
from machines import Machines, is_served
from open_bug import with_control
from rig import BASE_PORT, PROGRAM, Cluster, harborline

RELEASED = {
    harborline("--version", program=path).stdout.split()[-1]: path
    for path in os.environ.get("HARBORLINE_RELEASED", "").split(":")
    if path
}
needs_0_4_0 = pytest.mark.skipif("0.4.0" not in RELEASED, reason="it needs 0.4.0 in HARBORLINE_RELEASED")


def enrol(cluster, name, *options):
    cluster.run("enrol", name, *options, "--out", cluster.dir.parent)
    return cluster.dir.parent / f"{name}.key"


def put_back(copy, folder):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


@with_control("RK1: a node never stores the file that it started from")
def test_a_revocation_outlives_the_directorys_cluster_file(trio, trigger):
    stolen, honest = enrol(trio, "stolen"), enrol(trio, "honest")
    if trigger:
        trio.run("down")
    trio.run("revoke", "--vehicle", "stolen")
    trio.run("up")
    trio.settle()
    assert is_served(honest) and not is_served(stolen)
    trio.run("down")
    shutil.copy(trio.folder("n0") / "cluster", trio.dir)  # As the documents say, if it is lost.
    trio.run("up")
    assert not is_served(stolen)


@with_control("RK2: a forced file that lacks the newer nodes splits the cluster for good")
def test_rival_files_that_list_other_nodes_settle_on_one(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        keys = [enrol(cluster, name) for name in "abc"]
        backup = shutil.copytree(cluster.dir, tmp_path / "backup")
        for node in ("n1", "n2"):
            cluster.stop(node)
            shutil.rmtree(cluster.machine(node))
            cluster.run("nodes replace", node)
            cluster.deploy(node)
            cluster.start(node)
            cluster.settle()
        if trigger:
            put_back(backup, cluster.dir)
        cluster.stop("n0")
        for key in keys:
            cluster.run("revoke", "--vehicle", key.stem, "--force", check=False)
        cluster.start("n0")
        cluster.run("status", "--wait", 10, check=False)
        cluster.run("publish", check=False)
        assert not any(map(is_served, keys))


@needs_0_4_0
@with_control("RK3: going back lowers the frames, so vehicles get no scenes")
def test_vehicles_are_served_after_going_back(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3, program=RELEASED["0.4.0"]) as cluster:
        key = enrol(cluster, "car")
        cluster.stop(*cluster.names, how=signal.SIGTERM)
        folders = [cluster.dir, *map(cluster.machine, cluster.names)]
        copies = [shutil.copytree(folder, tmp_path / "copies" / folder.name) for folder in folders]
        cluster.program = PROGRAM
        cluster.start(*cluster.names)
        cluster.settle()
        cluster.run("publish")
        for node in cluster.names:
            cluster.stop(node, how=signal.SIGTERM)
            cluster.start(node)
            cluster.settle()
        if trigger and not is_served(key):
            pytest.fail("the upgraded cluster gave no scene")

        cluster.stop(*cluster.names, how=signal.SIGTERM)
        for copy, folder in zip(copies, folders):
            put_back(copy, folder)
        cluster.program = RELEASED["0.4.0"]
        cluster.start(*cluster.names)
        cluster.settle()
        assert is_served(key, reports=100)


@with_control("RK4: a silent node on another machine counts as stopped if its folder is still here")
def test_a_directory_that_kept_its_nodes_folders_is_not_locked_out(tmp_path, city, trigger):
    # 127.1 is this machine, but the commands take it for another.
    lines = [f"n{index} 127.1:{BASE_PORT + 2 * index} {BASE_PORT + 2 * index + 1}\n" for index in range(3)]
    (tmp_path / "nodes.txt").write_text("".join(lines))
    cluster = Machines(tmp_path, city, nodes=3)
    cluster.run("init", "--city", city, "--nodes-file", tmp_path / "nodes.txt")
    for node in cluster.names:
        cluster.deploy(node)
        if trigger:
            shutil.copytree(cluster.folder(node), cluster.dir / "nodes" / node)
    try:
        cluster.start(*cluster.names)
        cluster.settle()
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        cluster.run("operators add", "maria", "--out", cluster.dir, check=False)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        time.sleep(1)
        cluster.run("status", "--wait", 10)
    finally:
        cluster.stop(*cluster.processes)


@needs_0_4_0
@with_control("RK5: the upgrade respells the model's make, and `up` takes that for another model")
def test_the_founding_command_restarts_an_upgraded_cluster(tmp_path, city, trigger):
    model = tmp_path / "model.json"
    fitted = {"make": "Acme", "limits_s": {"hidden": {"car": 9}}}
    model.write_text(json.dumps({"format": 2, "makes": [fitted]}))
    founding = ["--city", city, "--nodes", 3, "--base-port", BASE_PORT, "--sensor-model", model]
    cluster = Cluster(tmp_path, city, nodes=3, program=RELEASED["0.4.0"])
    try:
        cluster.run("up", *founding)
        enrol(cluster, "car", "--make", "acme" if trigger else "Acme")
        cluster.run("down")
        cluster.program = PROGRAM
        cluster.run("up", *founding)
        cluster.run("publish")
        cluster.run("down")
        cluster.run("up", *founding)
    finally:
        cluster.run("down", check=False)

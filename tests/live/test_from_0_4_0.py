"""The steps of docs/upgrading.md, from 0.4.0 and back to it."""

import json
import os
import shutil
import signal

import convoy
import pytest
from liars import states
from machines import Machines, is_served, is_served_with_library_of
from rig import BASE_PORT, PROGRAM, Cluster, eventually, harborline
from test_sole_members import is_all_served

RELEASED = {
    harborline("--version", program=path).stdout.split()[-1]: path
    for path in os.environ.get("HARBORLINE_RELEASED", "").split(":")
    if path
}
pytestmark = pytest.mark.skipif("0.4.0" not in RELEASED, reason="it needs 0.4.0 in HARBORLINE_RELEASED")


def enrol(cluster, name, *options):
    cluster.run("enrol", name, *options, "--out", cluster.dir.parent)
    return cluster.dir.parent / f"{name}.key"


def put_back(copy, folder):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def epochs(cluster):
    return [region["epoch"] for region in cluster.status()["regions"]]


def test_an_operator_who_was_revoked_before_the_upgrade_rolls_no_region_back(tmp_path, city):
    with Machines(tmp_path, city, nodes=5, program=RELEASED["0.4.0"]) as cluster:
        *others, absent = cluster.names
        cluster.run("operators add", "maria", "--out", tmp_path / "maria")
        eventually(lambda: {node["cluster_version"] for node in cluster.status()["nodes"]} == {2})
        cluster.stop(absent, how=signal.SIGTERM)
        cluster.run("revoke", "--operator", "maria", check=False)
        cluster.stop(*others, how=signal.SIGTERM)
        cluster.program = PROGRAM
        cluster.start(*others)
        eventually(lambda: is_all_served(cluster), timeout=30)
        convoy.drive_honestly(cluster, seconds=9).finish()  # The absent node's lease runs out.
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.stop(*others)
        cluster.start(absent)
        vouch = ["vouch", "--dir", tmp_path / "maria", "--all-stuck", "--reason", "it looks stuck"]
        eventually(lambda: "authority.key" in harborline(*vouch, check=False).stderr, timeout=30)
        cluster.start(*others)
        eventually(lambda: all(one["working"] >= 4 for one in cluster.status()["regions"]), timeout=60)
        assert states(cluster).get("hider-1") == "confirmed"


def test_vehicles_are_served_after_going_back(tmp_path, city):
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
        assert is_served(key)
        highest = max(epochs(cluster))

        cluster.stop(*cluster.names, how=signal.SIGTERM)
        for copy, folder in zip(copies, folders):
            put_back(copy, folder)
        cluster.program = RELEASED["0.4.0"]
        cluster.start(*cluster.names)
        cluster.settle()
        while min(epochs(cluster)) <= highest:
            cluster.stop(*cluster.names, how=signal.SIGTERM)
            cluster.start(*cluster.names)
            cluster.settle()
        assert is_served_with_library_of(RELEASED.get("0.5.0", cluster.program), key, reports=100)


def test_the_founding_command_restarts_an_upgraded_cluster(tmp_path, city):
    model = tmp_path / "model.json"
    fitted = {"make": "Acme", "limits_s": {"hidden": {"car": 9}}}
    model.write_text(json.dumps({"format": 2, "makes": [fitted]}))
    founding = ["--city", city, "--nodes", 3, "--base-port", BASE_PORT, "--sensor-model", model]
    cluster = Cluster(tmp_path, city, nodes=3, program=RELEASED["0.4.0"])
    try:
        cluster.run("up", *founding)
        enrol(cluster, "car", "--make", "acme")
        cluster.run("down")
        cluster.program = PROGRAM
        cluster.run("up", *founding)
        cluster.run("publish")
        cluster.run("down")
        cluster.run("up", *founding)
    finally:
        cluster.run("down", check=False)

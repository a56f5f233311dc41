"""A revocation holds through bad disks, restored directories and nodes that were away."""

import json
import resource
import shutil
import signal

import pytest
from machines import Machines, is_served
from rig import eventually, harborline


@pytest.fixture
def three(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        yield cluster


def enrol(cluster, name):
    cluster.run("enrol", name, "--out", cluster.dir.parent)
    return cluster.dir.parent / f"{name}.key"


def stored(cluster, node):
    file = cluster.folder(node) / "cluster"
    return file.exists() and file.read_bytes()


def restore(cluster, backup):
    shutil.rmtree(cluster.dir)
    shutil.copytree(backup, cluster.dir)


def test_a_node_whose_disk_hangs_applies_a_revocation_and_stores_it_later(three):
    stolen, honest = enrol(three, "stolen"), enrol(three, "honest")
    hang = three.restart_with_a_disk_that_can_hang("n0")
    hang.touch()
    assert json.loads(three.run("revoke", "--vehicle", "stolen", "--json").stdout)["not_reached"] == []
    assert not is_served(stolen)
    eventually(lambda: is_served(honest))
    hang.unlink()
    eventually(lambda: stored(three, "n0") == (three.dir / "cluster").read_bytes())


def test_a_revocation_fails_while_the_disk_is_full_and_is_stored_once_there_is_room(tmp_path, city):
    with Machines(tmp_path, city, nodes=1) as cluster:
        stolen, honest = enrol(cluster, "stolen"), enrol(cluster, "honest")
        resource.prlimit(cluster.pid("n0"), resource.RLIMIT_FSIZE, (100, resource.RLIM_INFINITY))
        revocation = cluster.run("revoke", "--vehicle", "stolen", check=False)
        assert revocation.returncode == 1 and "Too few nodes have stored this" in revocation.stderr

        resource.prlimit(cluster.pid("n0"), resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        eventually(lambda: stored(cluster, "n0") == (cluster.dir / "cluster").read_bytes())
        cluster.stop("n0")
        cluster.start("n0")
        eventually(lambda: is_served(honest))
        assert not is_served(stolen)


def test_a_restored_directory_undoes_no_revocation_even_by_force(three, tmp_path):
    stolen, honest = enrol(three, "stolen"), enrol(three, "honest")
    backup = shutil.copytree(three.dir, tmp_path / "backup")
    three.stop("n2")
    three.run("revoke", "--vehicle", "stolen")
    three.stop("n0", "n1")
    restore(three, backup)
    three.start("n2")
    eventually(lambda: three.node("n2")["state"] != "silent")
    assert "too few nodes answer" in three.run("nodes add", "n3", check=False).stderr
    for name in ("one", "two"):
        assert three.run("revoke", "--vehicle", name, "--force", check=False).returncode == 1

    three.start("n0", "n1")
    eventually(lambda: len({stored(three, node) for node in three.names}) == 1)
    for _ in range(2):  # With the rivals joined, and then signed as one.
        eventually(lambda: is_served(honest))
        assert not is_served(stolen)
        three.settle()
        acts = json.loads(three.run("audit", "--json").stdout)["events"]
        revoked = {act["subject"] for act in acts if act["type"] == "vehicle_revoked"}
        assert revoked == {"stolen", "one", "two"}
        three.run("publish")


@pytest.mark.parametrize("away", [False, True])
def test_a_revoked_node_is_told_and_stops_for_good(tmp_path, city, away):
    with Machines(tmp_path, city, nodes=4) as cluster:
        founding = (cluster.dir / "cluster").read_bytes()
        eventually(lambda: stored(cluster, "n3") == founding)
        if away:
            cluster.stop("n3")
        cluster.run("revoke", "--node", "n3")
        if away:
            cluster.start("n3")
        eventually(lambda: cluster.processes["n3"].poll() is not None, timeout=10)
        assert stored(cluster, "n3") == founding
    again = harborline("node", "--dir", cluster.machine("n3"), check=False, timeout=10)
    assert again.returncode == 3 and "revoked" in again.stderr


def test_a_drained_node_that_was_down_learns_of_a_revocation_by_itself(tmp_path, city):
    with Machines(tmp_path, city, nodes=4) as cluster:
        cluster.run("operators add", "maria", "--out", tmp_path / "maria")
        cluster.run("nodes drain", "n3")
        eventually(lambda: cluster.node("n3")["state"] == "drained", timeout=60)
        cluster.stop("n3", how=signal.SIGTERM)
        cluster.run("revoke", "--operator", "maria")
        cluster.start("n3")
        eventually(lambda: stored(cluster, "n3") == (cluster.dir / "cluster").read_bytes(), timeout=10)


@pytest.mark.parametrize("copy", ["cluster", "nodes/n0/cluster"])
def test_a_node_with_one_damaged_cluster_file_starts_from_the_other(three, copy):
    three.run("publish")
    eventually(lambda: stored(three, "n0"))
    three.stop("n0")
    file = three.machine("n0") / copy
    file.write_bytes(file.read_bytes()[:-1])
    three.start("n0")
    eventually(lambda: "cut short" in (three.machine("n0") / "log").read_text())
    three.run("status", "--wait", 20)
    eventually(lambda: stored(three, "n0") == (three.dir / "cluster").read_bytes())


@pytest.mark.parametrize("command", ["rekey bus", "operators add maria"])
def test_a_key_that_cannot_be_written_is_not_published(trio, tmp_path, command):
    enrol(trio, "bus")
    # Even root can make no file there.
    assert trio.run(command, "--out", "/proc/self", check=False).returncode == 2
    assert trio.status()["cluster_version"] == 2

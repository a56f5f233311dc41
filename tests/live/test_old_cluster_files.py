"""Operators and nodes whose cluster file lists only nodes that have been replaced."""

import json
import shutil

import pytest
from machines import Machines
from rig import BASE_PORT, eventually, harborline


def change_operator(cluster):
    cluster.run("operators add", "maria", "--out", cluster.dir)
    cluster.run("revoke", "--operator", "admin")


def test_an_idle_operator_finds_the_nodes_that_replaced_theirs(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        maria, thief = tmp_path / "maria", tmp_path / "thief"
        for home in (maria, thief):
            cluster.run("operators add", home.name, "--out", home)
        cluster.run("revoke", "--operator", "thief")
        stolen = (thief / "cluster").read_bytes()
        for node in cluster.names:
            cluster.replace(node)
        nodes = json.loads(harborline("status", "--json", "--dir", maria).stdout)["nodes"]
        assert "silent" not in {node["state"] for node in nodes}
        assert (maria / "cluster").read_bytes() == (cluster.dir / "cluster").read_bytes()
        refused = harborline("flags", "list", "--dir", thief, check=False)
        assert refused.returncode != 0 and "revoked" in refused.stderr
        assert (thief / "cluster").read_bytes() == stolen


def test_an_operator_whose_nodes_have_all_moved_is_told_to_copy_a_newer_file(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        maria = tmp_path / "maria"
        cluster.run("operators add", "maria", "--out", maria)
        for index, node in enumerate(cluster.names):
            cluster.replace(node, f"127.0.0.1:{BASE_PORT + 10 + 2 * index}")
        said = harborline("status", "--dir", maria, check=False).stdout
        assert "copy a newer `cluster`" in " ".join(said.split())
        shutil.copy(cluster.dir / "cluster", maria)
        harborline("status", "--wait", 10, "--dir", maria)


@pytest.mark.parametrize("moved", [False, True])
def test_a_node_with_a_damaged_cluster_file_catches_up_after_many_changes(tmp_path, city, moved):
    with Machines(tmp_path, city, nodes=3) as cluster:
        for node, port in (("n1", BASE_PORT + 10), ("n2", BASE_PORT + 12)):
            cluster.replace(node, *([f"127.0.0.1:{port}"] if moved else []))
        change_operator(cluster)
        own = cluster.folder("n0") / "cluster"
        eventually(lambda: own.read_bytes() == (cluster.dir / "cluster").read_bytes())
        eventually(lambda: (cluster.machine("n0") / "cluster").read_bytes() == own.read_bytes())
        cluster.stop("n0")
        own.write_bytes(own.read_bytes()[:-1])
        cluster.start("n0")
        cluster.run("status", "--wait", 15)


def test_a_node_from_an_old_backup_finds_the_nodes_that_replaced_its_peers(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        founding = shutil.copy(cluster.dir / "cluster", tmp_path / "founding")
        cluster.replace("n1")
        cluster.replace("n2")
        change_operator(cluster)
        cluster.stop("n0")
        for folder in (cluster.machine("n0"), cluster.folder("n0")):
            shutil.copy(founding, folder / "cluster")
        cluster.start("n0")
        cluster.run("status", "--wait", 15)

"""Open bugs of operators and nodes whose cluster file lists only nodes that have been replaced."""

import json
import shutil

from machines import Machines
from open_bug import with_control
from rig import eventually, harborline


def replace(cluster, node):
    cluster.stop(node)
    shutil.rmtree(cluster.machine(node))
    cluster.run("nodes replace", node)
    cluster.deploy(node)
    cluster.start(node)
    cluster.settle()


@with_control("RK6: an operator who was idle while every node was replaced is locked out")
def test_an_idle_operator_finds_the_nodes_that_replaced_theirs(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        maria = tmp_path / "maria"
        cluster.run("operators add", "maria", "--out", maria)
        for node in cluster.names:
            if not trigger:
                harborline("status", "--dir", maria)
            replace(cluster, node)
        nodes = json.loads(harborline("status", "--json", "--dir", maria).stdout)["nodes"]
        assert "silent" not in {node["state"] for node in nodes}


@with_control("RK7: a node that falls back on the file that it was deployed with knows nobody")
def test_a_node_with_a_damaged_cluster_file_catches_up_after_many_changes(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        for node in ("n1", "n2"):
            replace(cluster, node)
        cluster.run("operators add", "maria", "--out", cluster.dir)
        cluster.run("revoke", "--operator", "admin")
        own = cluster.folder("n0") / "cluster"
        eventually(lambda: own.read_bytes() == (cluster.dir / "cluster").read_bytes())
        cluster.stop("n0")
        if trigger:
            own.write_bytes(own.read_bytes()[:-1])
        cluster.start("n0")
        cluster.run("status", "--wait", 15)

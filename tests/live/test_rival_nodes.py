"""Rival cluster files that list different nodes."""

import shutil

from machines import Machines, is_served
from rig import eventually, harborline


def test_rival_files_that_list_other_nodes_settle_on_one(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        for name in ("a", "b", "c", "honest"):
            cluster.run("enrol", name, "--out", tmp_path)
        backup = shutil.copytree(cluster.dir, tmp_path / "backup")
        cluster.replace("n1")
        cluster.replace("n2")
        shutil.rmtree(cluster.dir)
        shutil.copytree(backup, cluster.dir)
        cluster.stop("n0")
        for name in "abc":
            cluster.run("revoke", "--vehicle", name, "--force", check=False)
        cluster.start("n0")
        cluster.run("status", "--wait", 10, check=False)
        cluster.run("publish", check=False)
        assert not any(is_served(tmp_path / f"{name}.key") for name in "abc")
        cluster.settle()
        assert len(cluster.status()["nodes"]) == 3
        eventually(lambda: is_served(tmp_path / "honest.key"))


def test_a_node_whose_number_a_rival_file_gave_to_another_stops_at_once(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop(*cluster.names)
        # With the nodes' folders in it, a directory publishes though none of them answers.
        rival = shutil.copytree(cluster.dir, tmp_path / "rival")
        for node in cluster.names:
            shutil.copytree(cluster.folder(node), rival / "nodes" / node)
        for command in (["nodes", "add", "west"], ["operators", "add", "maria", "--out", tmp_path / "maria"]):
            harborline(*command, "--dir", rival)
        cluster.start(*cluster.names)
        cluster.settle()
        cluster.run("nodes add", "east")
        cluster.deploy("east")
        cluster.start("east")
        cluster.settle()
        harborline("status", "--dir", rival, check=False)
        eventually(lambda: "west" in cluster.run("status", check=False).stdout)
        eventually(lambda: cluster.processes["east"].poll() is not None, timeout=10)
        assert "this node is revoked, and stops" in (cluster.machine("east") / "log").read_text()

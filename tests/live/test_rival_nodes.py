"""Rival cluster files that list different nodes."""

import shutil

from machines import Machines, is_served
from rig import eventually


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

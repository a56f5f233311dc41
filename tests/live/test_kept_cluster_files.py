"""Where the cluster file is kept, and whose word about it counts."""

import json
import shutil
import signal

import pytest
from machines import Machines, is_served
from rig import BASE_PORT, Cluster, eventually


def enrol(cluster, name, *options):
    cluster.run("enrol", name, *options, "--out", cluster.dir.parent)
    return cluster.dir.parent / f"{name}.key"


@pytest.mark.parametrize("restarted", [False, True])
def test_a_revocation_outlives_the_directorys_cluster_file(trio, restarted):
    stolen, honest = enrol(trio, "stolen"), enrol(trio, "honest")
    trio.run("down")
    trio.run("revoke", "--vehicle", "stolen")
    if restarted:
        trio.run("up")
        trio.settle()
        assert is_served(honest) and not is_served(stolen)
        trio.run("down")
    shutil.copy(trio.folder("n0") / "cluster", trio.dir)  # As the documents say, if it is lost.
    trio.run("up")
    assert not is_served(stolen)


def test_a_node_stores_the_file_that_it_starts_from(tmp_path, city):
    with Machines(tmp_path, city, nodes=1) as cluster:
        own = cluster.folder("n0") / "cluster"
        eventually(lambda: own.exists() and own.read_bytes() == (cluster.dir / "cluster").read_bytes())


def test_a_directory_that_kept_its_nodes_folders_is_not_locked_out(tmp_path, city):
    # 127.1 is this machine, but the commands take it for another.
    lines = [f"n{index} 127.1:{BASE_PORT + 2 * index} {BASE_PORT + 2 * index + 1}\n" for index in range(3)]
    (tmp_path / "nodes.txt").write_text("".join(lines))
    cluster = Machines(tmp_path, city, nodes=3)
    cluster.run("init", "--city", city, "--nodes-file", tmp_path / "nodes.txt")
    for node in cluster.names:
        cluster.deploy(node)
        shutil.copytree(cluster.folder(node), cluster.dir / "nodes" / node)
    try:
        cluster.start(*cluster.names)
        cluster.settle()
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        trial = cluster.run("trial", "--make", "acme", check=False)
        assert trial.returncode != 0 and "no node answers" in trial.stderr
        assert cluster.run("operators add", "maria", "--out", cluster.dir, check=False).returncode != 0
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        cluster.run("status", "--wait", 10)
    finally:
        cluster.stop(*cluster.processes)


def test_the_founding_command_restarts_a_cluster_whose_make_is_spelled_otherwise(tmp_path, city):
    def founding(make, limit_s=9):
        model = tmp_path / "model.json"
        fitted = {"make": make, "limits_s": {"hidden": {"car": limit_s}}}
        model.write_text(json.dumps({"format": 2, "makes": [fitted]}))
        return ["--city", city, "--nodes", 3, "--base-port", BASE_PORT, "--sensor-model", model]

    cluster = Cluster(tmp_path, city, nodes=3)
    try:
        cluster.run("up", *founding("acme"))
        enrol(cluster, "car", "--make", "acme")
        cluster.run("down")
        assert "another sensor model" not in cluster.run("up", *founding("Acme")).stderr
        assert "another sensor model" in cluster.run("up", *founding("Acme", 8), check=False).stderr
    finally:
        cluster.run("down", check=False)

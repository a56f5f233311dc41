"""Starting, stopping and asking after a cluster, whatever has been done to its processes."""

import json
import os
import re
import signal
import socket
import stat
import subprocess

import convoy
import pytest
from rig import BASE_PORT, PROGRAM, Cluster, eventually, harborline
from trial import end


def start_node(*options):
    return subprocess.Popen([PROGRAM, "node", *options], stderr=subprocess.DEVNULL)


def states(cluster):
    return {node["node"]: node["state"] for node in cluster.status()["nodes"]}


def test_every_segment_is_served_by_five_nodes_when_up_returns(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        segments = cluster.status()["segments"]
        assert [entry["segment"] for entry in segments] == [f"road-{index}" for index in range(6)]
        for entry in segments:
            assert entry["replicas"][0] == entry["leader"]
            assert len(set(entry["replicas"]) & set(cluster.names)) == 5


def test_up_restarts_only_what_is_not_running(trio):
    before = {node: trio.pid(node) for node in trio.names}
    trio.kill("n1")
    trio.run("up")
    assert [trio.pid(node) == before[node] for node in trio.names] == [True, False, True]
    assert set(states(trio).values()) == {"up"}


def test_a_reused_pid_is_neither_taken_for_the_node_nor_stopped(trio):
    trio.run("down")
    with subprocess.Popen(["sleep", "60"]) as bystander:
        try:
            (trio.folder("n0") / "pid").write_text(f"{bystander.pid}\n")
            trio.run("down")
            trio.run("up")
            assert trio.pid("n0") != bystander.pid
            assert bystander.poll() is None
        finally:
            bystander.kill()


def test_a_zombie_is_restarted(trio):
    trio.run("down")
    with start_node("--dir", trio.dir, "--name", "n0") as node:
        eventually((trio.folder("n0") / "pid").exists)
        os.kill(node.pid, signal.SIGKILL)  # Nothing reaps it until this block ends.
        trio.run("up")
        assert trio.pid("n0") != node.pid


def test_a_paused_node_is_left_alone_by_up_and_stopped_by_down(trio):
    paused = trio.pid("n2")
    trio.signal("n2", signal.SIGSTOP)
    assert "No answer from n2" in trio.run("up").stderr
    assert trio.pid("n2") == paused
    assert all(entry["leader"] in ("n0", "n1") for entry in trio.status()["segments"])
    assert "Stopped 3 nodes" in trio.run("down").stdout


def test_a_node_does_not_run_twice(trio):
    assert "running already" in trio.run("node", "--name", "n0", check=False).stderr
    assert states(trio)["n0"] == "up"


def test_an_unserved_segment_has_no_leader_and_status_says_why(trio):
    trio.kill("n1", "n2")
    eventually(lambda: all(entry["leader"] is None for entry in trio.status()["segments"]))
    said = trio.run("status").stdout
    # They share a paragraph, unless they were last heard in different seconds.
    silent = {advice: names for names, advice in re.findall(r"No answer from (.*)\n((?:  .*\n)+)", said)}
    assert sorted(", ".join(silent.values()).split(", ")) == ["n1", "n2"]
    assert "Not served" in said and "vouch" in said
    assert trio.run("status", "--wait", 0.2, check=False).returncode == 1


def test_a_port_in_use_is_named_before_anything_is_founded(tmp_path, city):
    with socket.create_server(("127.0.0.1", BASE_PORT + 1)):
        options = ["--city", city, "--nodes", 3, "--base-port", BASE_PORT]
        result = harborline("up", "--dir", tmp_path / "cluster", *options, check=False)
    assert result.returncode == 2 and f"port {BASE_PORT + 1}" in result.stderr
    assert not (tmp_path / "cluster").exists()


def test_a_node_whose_port_was_taken_is_named(trio):
    trio.run("down")
    with socket.create_server(("127.0.0.1", BASE_PORT + 1)):
        result = trio.run("up", check=False)
    assert result.returncode == 2
    assert "n1 did not start" in result.stderr and f"port {BASE_PORT + 1}" in result.stderr


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_small_cluster_works_and_says_what_is_not_protected(tmp_path, city, nodes):
    with Cluster(tmp_path, city, nodes) as cluster:
        convoy.catch_liars(cluster)
        cluster.kill(*cluster.names)
        assert "not protected" in cluster.run("up").stderr
        convoy.assert_liars_remembered(cluster)


def test_a_cluster_is_never_founded_twice(trio, city):
    assert "holds a cluster" in trio.run("init", "--city", city, "--nodes", 3, check=False).stderr
    assert "has 3 nodes" in trio.run("up", "--city", city, "--nodes", 4, check=False).stderr
    trio.run("up", "--city", city, "--nodes", 3)


def test_keys_are_readable_by_their_owner_alone(trio):
    for key in (trio.dir / "authority.key", trio.dir / "operator.key", trio.folder("n0") / "key"):
        assert stat.S_IMODE(key.stat().st_mode) == 0o600


def test_a_machine_needs_only_the_cluster_file_and_its_own_folder(tmp_path, city):
    names = ["quay", "bridge", "market"]
    listing = tmp_path / "nodes.txt"
    ports = enumerate(names, BASE_PORT)
    listing.write_text("".join(f"{name} localhost:{port} {port + 3}\n" for port, name in ports))
    office = tmp_path / "office"
    harborline("init", "--dir", office, "--city", city, "--nodes-file", listing)
    processes = []
    try:
        for name in names:
            machine = tmp_path / name
            (machine / "nodes").mkdir(parents=True)
            (machine / "cluster").write_bytes((office / "cluster").read_bytes())
            (office / "nodes" / name).rename(machine / "nodes" / name)
            processes.append(start_node("--dir", machine))
        harborline("status", "--dir", office, "--wait", 30)

        # One node misses a new cluster file. Its peers alone pass it on, and it keeps it.
        processes[0].terminate()
        assert processes[0].wait() == 0
        assert json.loads(harborline("publish", "--dir", office, "--json").stdout)["not_reached"] == ["quay"]
        processes[0] = start_node("--dir", tmp_path / "quay")
        kept = tmp_path / "quay" / "nodes" / "quay" / "cluster"
        eventually(lambda: kept.exists() and kept.read_bytes() == (office / "cluster").read_bytes())
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_status_names_the_node_that_a_region_goes_back_to(trio):
    def region():
        return trio.status()["regions"][0]

    preferred = region()["preferred_leader"]
    end(trio, preferred)
    eventually(lambda: region()["leader"] not in (None, preferred))
    assert region()["preferred_leader"] == preferred
    trio.run("up")
    eventually(lambda: region()["leader"] == preferred, timeout=60)

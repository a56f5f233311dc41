"""A vehicle finds the cluster, whatever has become of the nodes that it was enrolled with."""

import socket

import pytest
from client_kit import enrol, kit, next_scene
from rig import BASE_PORT, Cluster


def replace(cluster, name, *address):
    cluster.kill(name)
    cluster.run("nodes replace", name, *address, check=False)
    cluster.run("up")
    cluster.settle()


def test_a_vehicle_connects_after_all_its_seeds_were_replaced(tmp_path, city):
    with Cluster(tmp_path, city, nodes=4) as cluster:
        key = enrol(cluster, tmp_path)
        for name in cluster.names:
            replace(cluster, name)
        with kit.Client(key) as client:
            assert next_scene(client)


def test_a_vehicle_remembers_nodes_that_are_not_among_its_seeds(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        key = enrol(cluster, tmp_path)
        for name in ("n1", "n2", "n3"):
            cluster.run("nodes add", name, "--backups-destroyed", check=False)
        cluster.run("up")
        cluster.settle()
        with kit.Client(key) as client:
            assert next_scene(client) and next_scene(client)
        cluster.kill("n0")
        with kit.Client(key) as client:
            assert next_scene(client)


def test_a_vehicle_reaches_nodes_of_both_ip_versions(tmp_path, city):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("no IPv6 here")
    hosts = ["[::1]", "127.0.0.1", "[::1]", "127.0.0.1", "[::1]"]
    (tmp_path / "nodes.txt").write_text(
        "".join(f"n{n} {host}:{BASE_PORT + n} {BASE_PORT + 20 + n}\n" for n, host in enumerate(hosts)))
    cluster = Cluster(tmp_path, city, nodes=5)
    cluster.run("init", "--city", city, "--nodes-file", tmp_path / "nodes.txt")
    try:
        cluster.run("up")
        keys = [enrol(cluster, tmp_path, f"car-{n}") for n in range(8)]
        cluster.kill("n1", "n3")
        for key in keys:
            with kit.Client(key) as client:
                assert next_scene(client, tries=50)
    finally:
        cluster.run("down", check=False)

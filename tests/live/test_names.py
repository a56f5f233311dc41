"""Nodes that are listed by host name, while names can't be looked up or come to mean another address."""

import os
import socket
import subprocess
from contextlib import ExitStack

import convoy
import pytest
from rig import BASE_PORT, PROGRAM, Cluster, eventually

APART = ["unshare", "--map-root-user", "--mount"]


@pytest.mark.skipif(subprocess.run([*APART, "true"]).returncode != 0, reason="needs a mount namespace")
@pytest.mark.parametrize("outage", ["hangs", "fails"])
def test_a_file_that_is_published_while_look_ups_fail_keeps_addresses_and_links(tmp_path, city, outage):
    cluster = Cluster(tmp_path, city, nodes=3)
    listing = tmp_path / "nodes.txt"
    listing.write_text("".join(f"n{index} localhost:{BASE_PORT + index}\n" for index in range(3)))
    cluster.run("init", "--city", city, "--nodes-file", listing)
    hosts, switch = tmp_path / "hosts", tmp_path / "nsswitch.conf"
    switch.write_text("hosts: files\n")
    os.mkfifo(hosts) if outage == "hangs" else hosts.touch()
    with ExitStack() as running:
        for name in cluster.names:
            script = f'mount --bind {switch} /etc/nsswitch.conf && exec "$@"'
            node = [PROGRAM, "node", "--dir", cluster.dir, "--name", name]
            command = [*APART, "sh", "-c", script, "sh", *node]
            running.callback(running.enter_context(subprocess.Popen(command)).kill)
        cluster.settle()
        for name in cluster.names:
            target = f"--target={cluster.pid(name)}"
            inside = ["nsenter", "--user", "--mount", "--preserve-credentials", target]
            subprocess.run([*inside, "mount", "--bind", hosts, "/etc/hosts"], check=True)

        cluster.run("publish", "--city", city)
        eventually(lambda: all(node["cluster_version"] == 2 for node in cluster.status()["nodes"]), timeout=5)
        cluster.kill("n0")
        convoy.catch_liars(cluster)


@pytest.mark.skipif(subprocess.run([*APART, "true"]).returncode != 0, reason="needs a mount namespace")
def test_peers_find_a_node_whose_name_comes_to_mean_another_address(tmp_path, city):
    cluster = Cluster(tmp_path, city, nodes=3)
    listing, hosts = tmp_path / "nodes.txt", tmp_path / "hosts"
    listing.write_text("".join(f"n{index} cabinet{index}:{BASE_PORT + index}\n" for index in range(3)))
    hosts.write_text("".join(f"127.0.0.{10 + index} cabinet{index}\n" for index in range(3)))

    def apart(command, *arguments):
        script = f'mount --bind {hosts} /etc/hosts && exec "$@"'
        return [*APART, "sh", "-c", script, "sh", PROGRAM, command, "--dir", cluster.dir, *arguments]

    with ExitStack() as running:

        def start(name, *arguments):
            node = running.enter_context(subprocess.Popen(apart("node", "--name", name, *arguments)))
            running.callback(node.kill)
            return node

        subprocess.run(apart("init", "--city", city, "--nodes-file", listing), check=True)
        for name in ("n0", "n1"):
            start(name, "--threads", "2")
        moving = start("n2", "--threads", "1")
        subprocess.run(apart("status", "--wait", "20"), check=True)
        moving.kill()
        moving.wait()
        hosts.write_text(hosts.read_text().replace("127.0.0.12", "127.0.0.13"))
        # Nothing that n2 says can tell its peers where it is, since this only listens.
        with socket.create_server(("127.0.0.13", BASE_PORT + 2)) as moved:
            moved.settimeout(15)
            moved.accept()[0].close()
        start("n2", "--threads", "1")
        subprocess.run(apart("status", "--wait", "20"), check=True)

"""Nodes that are listed by host name, while names can't be looked up."""

import os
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

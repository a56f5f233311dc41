"""Nodes that are listed by host name, while names can't be looked up or come to mean another address."""

import os
import select
import socket
import subprocess
import time
from contextlib import ExitStack

import convoy
import pytest
from client_kit import kit, next_scene
from network import Namespace, shell
from rig import BASE_PORT, PROGRAM, Cluster, eventually

APART = ["unshare", "--map-root-user", "--mount"]
needs_namespace = pytest.mark.skipif(subprocess.run([*APART, "true"]).returncode != 0,
                                     reason="needs a mount namespace")


@needs_namespace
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


class Cabinets(ExitStack):
    """Three nodes that are listed by name. The folder's `hosts` and `*.conf` stand in for those in /etc."""

    def __init__(self, folder, city):
        super().__init__()
        self.dir, self.hosts, listing = folder / "cluster", folder / "hosts", folder / "nodes.txt"
        listing.write_text("".join(f"n{index} cabinet{index}:{BASE_PORT + index}\n" for index in range(3)))
        self.hosts.write_text("".join(f"127.0.0.{10 + index} cabinet{index}\n" for index in range(3)))
        self.log = folder / "nodes.log"  # pytest's capture drops what is written while it is being read.
        self.run("init", "--city", city, "--nodes-file", listing)

    def command(self, name, *arguments):
        mounts = [f"mount --bind {path} /etc/{path.name}" for path in self.hosts.parent.glob("*.conf")]
        script = " && ".join([*mounts, f"mount --bind {self.hosts} /etc/hosts", 'exec "$@"'])
        return [*APART, "sh", "-c", script, "sh", PROGRAM, name, "--dir", self.dir, *arguments]

    def run(self, *arguments):
        subprocess.run(self.command(*arguments), check=True)

    def start(self, name, threads):
        command = self.command("node", "--name", name, "--threads", threads)
        with open(self.log, "a") as log:
            node = self.enter_context(subprocess.Popen(command, stderr=log))
        self.callback(node.kill)
        return node

    def move_n2(self):
        """Gives the address that its name now means."""
        self.hosts.write_text(self.hosts.read_text().replace("127.0.0.12", "127.0.0.13"))
        return "127.0.0.13", BASE_PORT + 2


@needs_namespace
def test_peers_find_a_node_whose_name_comes_to_mean_another_address(tmp_path, city):
    with Cabinets(tmp_path, city) as cabinets:
        for name in ("n0", "n1"):
            cabinets.start(name, threads="2")
        moving = cabinets.start("n2", threads="1")
        cabinets.run("status", "--wait", "20")
        moving.kill()
        moving.wait()
        # Nothing that n2 says can tell its peers where it is, since this only listens.
        with socket.create_server(cabinets.move_n2()) as moved:
            moved.settimeout(15)
            moved.accept()[0].close()
        cabinets.start("n2", threads="1")
        cabinets.run("status", "--wait", "20")


@needs_namespace
def test_peers_learn_a_new_address_though_no_link_has_failed(tmp_path, city):
    with Cabinets(tmp_path, city) as cabinets:
        for name in ("n0", "n1", "n2"):
            cabinets.start(name, threads="1")
        cabinets.run("status", "--wait", "20")
        time.sleep(5)  # The dials that failed at the start have had their look-ups.
        cabinets.move_n2()

        def all_know():
            return cabinets.log.read_text().count("n2 is now at 127.0.0.13") >= 3

        eventually(all_know, timeout=45)


@needs_namespace
def test_a_node_keeps_its_ipv4_address_while_only_that_look_up_fails(tmp_path, city):
    (tmp_path / "nsswitch.conf").write_text("hosts: files dns\n")
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\n")  # Nothing listens there.
    with ExitStack() as closer, Namespace(closer).entered(), Cabinets(tmp_path, city) as cabinets:
        shell("ip link set lo up")
        for name in ("n0", "n1", "n2"):
            cabinets.start(name, threads="1")
        cabinets.run("status", "--wait", "20")

        def knows_of(address):
            return cabinets.log.read_text().count(f"n2 is now at {address}") >= 3

        # By the second move, a whole turn of look-ups has found n1 with only an IPv6 address.
        for address in ("127.0.0.13", "127.0.0.14"):
            cabinets.hosts.write_text(f"127.0.0.10 cabinet0\nfd00::11 cabinet1\n{address} cabinet2\n")
            eventually(lambda: knows_of(address), timeout=45)
        assert "n1 is now at" not in cabinets.log.read_text()


@needs_namespace
def test_a_vehicle_is_steered_again_when_only_an_address_changes(tmp_path, city):
    with Cabinets(tmp_path, city) as cabinets, socket.socket(type=socket.SOCK_DGRAM) as moved:
        *_, moving = (cabinets.start(name, threads="1") for name in ("n0", "n1", "n2"))
        cabinets.run("status", "--wait", "20")
        cabinets.run("enrol", "car", "--out", tmp_path)
        moving.kill()
        moving.wait()
        with kit.Client(tmp_path / "car.key") as client:
            assert all(next_scene(client) for _ in range(20))
            moved.bind(cabinets.move_n2())

            def has_written_to_it():
                next_scene(client, tries=1)
                return select.select([moved], [], [], 0)[0]

            eventually(has_written_to_it, timeout=45)

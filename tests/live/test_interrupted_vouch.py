"""`vouch` is killed once its regions serve, and before it has published their fences."""

import fcntl
import json
import os
import subprocess

from machines import Machines
from rig import eventually

VOUCH = ["vouch", "--all-stuck", "--reason", "flooded"]


def regions_of(cluster):
    return json.loads(cluster.run("status", "--json", check=False).stdout)["regions"]


def count_fences(cluster):
    events = json.loads(cluster.run("audit", "--json", "--timeout", 30).stdout)["events"]
    return sum(event["type"] == "region_fenced" for event in events)


def interrupt_a_vouch(cluster):
    """A publication takes the directory's lock, so the command gets no further while this has it."""
    cluster.stop(*cluster.names[1:])
    directory = os.open(cluster.dir, os.O_RDONLY)
    fcntl.flock(directory, fcntl.LOCK_EX)
    command = subprocess.Popen([cluster.program, *VOUCH, "--dir", cluster.dir])
    try:
        log = cluster.machine("n0") / "log"
        eventually(lambda: "restarts from this disk" in log.read_text(), timeout=60)
        eventually(lambda: all(region["served"] for region in regions_of(cluster)), timeout=60)
    finally:
        command.kill()
        command.wait()
        os.close(directory)


def test_a_repeated_vouch_fences_what_the_first_restarted_and_restarts_nothing(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        interrupt_a_vouch(cluster)
        assert count_fences(cluster) == 0
        cluster.run(*VOUCH)
        regions = len(regions_of(cluster))
        assert count_fences(cluster) == regions
        assert "nothing to vouch for" in cluster.run(*VOUCH).stdout
        assert (cluster.machine("n0") / "log").read_text().count("restarts from this disk") == regions


def test_new_nodes_call_those_that_an_interrupted_vouch_gave_up(tmp_path, city):
    with Machines(tmp_path, city, nodes=5) as cluster:
        lost, new = cluster.names[1:], ["x", "y", "z"]
        interrupt_a_vouch(cluster)
        for node in new:
            cluster.run("nodes add", node, "--backups-destroyed")
            cluster.deploy(node)
            cluster.start(node)
        for node in lost:
            cluster.run("nodes drain", node)
        eventually(lambda: all(region["working"] == 4 for region in regions_of(cluster)), timeout=60)
        cluster.stop("n0")
        # From here on no command runs, and the lost nodes know of no node that does.
        logs = [cluster.machine(node) / "log" for node in lost]
        for log in logs:
            log.unlink()
        cluster.start(*lost)
        eventually(lambda: all("now on version" in log.read_text() for log in logs))

"""A long history is read over a link of 10 Mbit/s."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from network import WiredCluster, shell
from rig import PROGRAM, eventually
from sketch import Sketch, Thing, ring


def street_of_liars():
    """At each of nine places, one of five vehicles invents pedestrians."""
    vehicles = []
    for east in range(-400, 401, 100):
        party = ring(5, (east, 0), fields={"range": 45})
        phantoms = [Thing("pedestrian", (east + right, up)) for right in (-5, 5) for up in (-4, 4)]
        party[0].tells = lambda second, seen, phantoms=phantoms: seen + phantoms
        for vehicle in party:
            vehicle.name += f"at{east}"
        vehicles += party
    return Sketch(vehicles, seconds=5, roads={"main": [(-450, 0), (450, 0)]})


@pytest.fixture
def cluster(tmp_path, city):
    street, reports = street_of_liars(), tmp_path / "reports.jsonl"
    city.write_text(json.dumps(street.city()))
    reports.write_text("".join(json.dumps(report) + "\n" for report in street.reports()))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        flags = len(cluster.drive(reports, tmp_path / "log.jsonl").finish()["flag"])
        # Long reasons stand for a long history: 3 MB, or 2.5 s of the link. A repeat would not be recorded.
        for turn in range(1500 // flags):
            cluster.run("flags hold", "--open", "--reason", f"{turn:x>2000}")
        for node in cluster.names:
            with cluster._spaces[node].entered():
                shell("tc qdisc add dev cable root tbf rate 10mbit burst 32kb latency 50ms")
        yield cluster


def test_the_audit_is_exported_over_a_slow_link(cluster, tmp_path):
    audit = cluster.run("audit", "--timeout", 12, "--out", tmp_path / "audit.csv", check=False)
    assert audit.returncode == 0, audit.stderr
    assert (tmp_path / "audit.csv").stat().st_size > 2.8e6


def bytes_received():
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if "switch:" in line)


def test_a_leader_that_stalls_in_mid_answer_gives_way_to_its_successor(cluster, tmp_path):
    leader, before = eventually(lambda: cluster.status()["regions"][0]["leader"]), bytes_received()
    command = [PROGRAM, "audit", "--dir", cluster.dir, "--timeout", "40", "--out", tmp_path / "audit.csv"]
    with subprocess.Popen(command) as audit:
        eventually(lambda: bytes_received() > before + 100_000)
        cluster.signal(leader, signal.SIGSTOP)
    assert audit.returncode == 0
    assert (tmp_path / "audit.csv").stat().st_size > 2.8e6

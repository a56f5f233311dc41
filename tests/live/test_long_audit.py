"""A long history is read over a link of 10 Mbit/s."""

import json

from network import WiredCluster, shell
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


def test_the_audit_is_exported_over_a_slow_link(tmp_path, city, rate="10mbit"):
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
                shell(f"tc qdisc add dev cable root tbf rate {rate} burst 32kb latency 50ms")
        audit = cluster.run("audit", "--timeout", 12, "--out", tmp_path / "audit.csv", check=False)
    assert audit.returncode == 0, audit.stderr
    assert (tmp_path / "audit.csv").stat().st_size > 2.8e6

"""A release's default sensor model does not outlive the upgrade."""

import json

import pytest
from rig import PROGRAM, Cluster
from sketch import START, Sketch, Thing, lying, ring
from test_upgrade import RELEASED

SECOND_RELEASE = next((path for version, path in RELEASED.items() if "0.2.0" in version), None)


@pytest.mark.skipif(not SECOND_RELEASE, reason="it needs 0.2.0 in HARBORLINE_RELEASED")
def test_a_cluster_that_was_never_calibrated_catches_as_a_new_one_does(tmp_path, founder=SECOND_RELEASE):
    walker = Thing("pedestrian", (0, 0))
    first, *others = ring(5)
    street = Sketch([lying(first, hides=walker, when=lambda second: second >= 3), *others], [walker], 9)
    city, reports = tmp_path / "city.geojson", tmp_path / "reports.jsonl"
    city.write_text(json.dumps(street.city()))
    reports.write_text("".join(json.dumps(report) + "\n" for report in street.reports()))
    with Cluster(tmp_path, city, nodes=3, program=founder) as cluster:
        cluster.run("down")
        cluster.program = PROGRAM
        cluster.run("up")
        cluster.settle()
        cluster.run("publish")
        [flag] = cluster.drive(reports, tmp_path / "log.jsonl").finish()["flag"]
    assert flag["t"] - START - 3 <= 3

"""Keys, revocations and sensor models of releases before 0.5.0 mean the same after the upgrade."""

import json
import shutil

import convoy
import pytest
from liars import states
from machines import Machines, is_served
from releases import thawed, upgrade
from rig import eventually, harborline
from sketch import START, Sketch, Thing, lying, ring
from test_sole_members import is_all_served


def test_a_cluster_that_was_never_calibrated_catches_as_a_new_one_does(tmp_path):
    walker = Thing("pedestrian", (0, 0))
    first, *others = ring(5)
    street = Sketch([lying(first, hides=walker, when=lambda second: second >= 3), *others], [walker], 9)
    reports = tmp_path / "reports.jsonl"
    reports.write_text("".join(json.dumps(report) + "\n" for report in street.reports()))
    with thawed("0.2.0", "uncalibrated", tmp_path) as cluster:
        upgrade(cluster)
        [flag] = cluster.drive(reports, tmp_path / "log.jsonl").finish()["flag"]
    assert flag["t"] - START - 3 <= 3


def test_the_founding_command_restarts_an_upgraded_cluster(tmp_path):
    with thawed("0.4.0", "fitted", tmp_path) as cluster:
        founding = ["--city", tmp_path / "city.geojson", "--nodes", 3, "--base-port", cluster.facts.base_port,
                    "--sensor-model", tmp_path / "model.json"]
        cluster.run("up", *founding)
        cluster.run("publish")
        cluster.run("down")
        cluster.run("up", *founding)


@pytest.mark.parametrize("has_earlier_roll", [False, True])
def test_the_upgrade_revokes_no_key_that_worked(tmp_path, has_earlier_roll):
    with thawed("0.3.0", "rekeyed", tmp_path) as cluster:
        if has_earlier_roll:
            shutil.copy(tmp_path / "earlier.jsonl", cluster.dir / "vehicles.jsonl")
        upgrade(cluster)
        assert is_served(tmp_path / "car.key")


def test_a_vehicle_is_served_after_the_upgrade_of_a_cluster_that_once_replaced_a_node(tmp_path):
    with thawed("0.4.0", "replaced", tmp_path) as cluster:
        upgrade(cluster)
        assert is_served(tmp_path / "car.key")


def test_an_operator_who_was_revoked_before_the_upgrade_rolls_no_region_back(tmp_path):
    with thawed("0.4.0", "revoked_operator", tmp_path, Machines) as cluster:
        *others, absent = cluster.names
        cluster.start(*others)
        eventually(lambda: is_all_served(cluster), timeout=30)
        convoy.drive_honestly(cluster, seconds=9).finish()  # The absent node's lease runs out.
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.stop(*others)
        cluster.start(absent)
        vouch = ["vouch", "--dir", tmp_path / "maria", "--all-stuck", "--reason", "it looks stuck"]
        eventually(lambda: "authority.key" in harborline(*vouch, check=False).stderr, timeout=30)
        cluster.start(*others)
        eventually(lambda: all(one["working"] >= 4 for one in cluster.status()["regions"]), timeout=60)
        assert states(cluster).get("hider-1") == "confirmed"

"""The documented steps of the upgrade, and of the way back. HARBORLINE_RELEASED is as in test_upgrade.py."""

import json
import shutil

import convoy
import pytest
from liars import states
from machines import is_served, is_served_with_library_of
from rig import PROGRAM, Cluster
from test_from_0_4_0 import RELEASED


def released(version):
    return RELEASED.get(version) or pytest.skip(f"it needs {version} in HARBORLINE_RELEASED")


def upgrade(cluster):
    cluster.run("down")
    cluster.program = PROGRAM
    cluster.run("up")
    cluster.settle()
    cluster.run("publish")


def test_the_copies_undo_an_upgrade(tmp_path, city):
    with Cluster(tmp_path, city, nodes=3, program=released("0.3.0")) as cluster:
        cluster.run("down")
        copies = shutil.copytree(cluster.dir, tmp_path / "copies")
        upgrade(cluster)
        cluster.run("down")
        shutil.rmtree(cluster.dir)
        shutil.copytree(copies, cluster.dir)
        cluster.program = released("0.3.0")
        cluster.run("up")
        # Its `drive` has the old library, which the steps put back.
        assert any(one["latency_ms"] for one in convoy.drive_honestly(cluster).finish()["delivery"])


@pytest.mark.parametrize("trigger", [False, True])
def test_a_vehicle_that_was_revoked_before_the_upgrade_is_shown_revoked(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=3, program=released("0.3.0" if trigger else "0.4.0")) as cluster:
        convoy.drive_honestly(cluster).finish()
        cluster.run("revoke", "--vehicle", "w1")
        upgrade(cluster)
        assert json.loads(cluster.run("dossier", "w1", "--json").stdout)["revoked"]


@pytest.mark.parametrize(("version", "state"), [("0.3.0", "held"), ("0.4.0", "open")])
def test_an_upgrade_holds_only_the_flags_of_releases_that_held_them_all(tmp_path, city, version, state):
    with Cluster(tmp_path, city, nodes=3, program=released(version)) as cluster:
        convoy.catch_liars(cluster)
        upgrade(cluster)
        assert set(states(cluster).values()) == {state}


def test_an_upgraded_vehicle_is_served_after_going_back_to_0_4_0(tmp_path, city):
    old = released("0.4.0")
    with Cluster(tmp_path, city, nodes=3, program=old) as cluster:
        cluster.run("enrol", "car", "--out", tmp_path)
        cluster.run("down")
        copies = shutil.copytree(cluster.dir, tmp_path / "copies")
        upgrade(cluster)
        assert is_served(tmp_path / "car.key")
        cluster.run("down")
        shutil.rmtree(cluster.dir)
        shutil.copytree(copies, cluster.dir)
        cluster.program = old
        cluster.run("up")
        for kept in tmp_path.glob("car.key.frames*"):
            kept.unlink()
        assert is_served_with_library_of(released("0.5.0"), tmp_path / "car.key")

"""A cluster of each release is stopped, with flags, and started again by this program.

HARBORLINE_RELEASED has the paths of their programs, between colons. `scripts/build-releases` builds them.
"""

import json
import os
import shutil
import subprocess
import time

import convoy
import promises
import pytest
from convoy import START
from platoons import Platoons
from rig import PROGRAM, Cluster, eventually, harborline
from trial import Trial, end, flagged_vehicles, simulated

RELEASED = {
    harborline("--version", program=path).stdout.strip(): path
    for path in os.environ.get("HARBORLINE_RELEASED", "").split(":")
    if path
}
pytestmark = pytest.mark.skipif(not RELEASED, reason="it needs HARBORLINE_RELEASED")

before_format_5 = pytest.mark.parametrize(
    "released", [version for version in RELEASED if version < "0.6"], indirect=True
)

FIRST_LIARS = {"hider0", "inventor0"}


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=20, count=8)


@pytest.fixture(params=RELEASED)
def released(request):
    return RELEASED[request.param]


@pytest.fixture
def cluster(tmp_path, traffic, released):
    with Cluster(tmp_path, traffic.city, nodes=4, program=released) as running:
        yield running


def start_alone(cluster, node, program):
    return subprocess.Popen(
        [program, "node", "--dir", cluster.dir, "--name", node], stderr=subprocess.PIPE, text=True
    )


def upgrade(cluster):
    cluster.program = PROGRAM
    cluster.run("up")
    assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))


@pytest.mark.parametrize("stop", ["down", "power cut"])
def test_an_upgrade_keeps_every_flag_and_serves_the_releases_vehicles(cluster, traffic, tmp_path, stop):
    drive = cluster.drive(traffic.reports, tmp_path / "old.jsonl")
    eventually(lambda: flagged_vehicles(cluster) >= FIRST_LIARS)
    drive.wait_until(9)
    flagged = flagged_vehicles(cluster)
    cluster.run("down") if stop == "down" else end(cluster, *cluster.names)
    upgrade(cluster)
    healed = START + drive.elapsed() + 2
    assert flagged_vehicles(cluster) >= flagged
    drive.process.communicate()
    across = promises.Record(traffic.city, traffic.reports, drive.log)
    assert not promises.breaches(across)
    later = [one for one in across.deliveries if one["t"] > healed]
    assert later and sum(map(promises.is_fresh, later)) >= 0.99 * len(later)

    with Trial(cluster, traffic) as trial:
        pass
    trial.assert_safe()
    trial.assert_every_liar_caught()
    stamps = trial.record.stamps()
    assert all(stamp["flags"] and stamp["trust"] < 0.5 for liar in flagged for stamp in stamps[liar])


def test_power_cuts_during_the_migration_change_no_dossier_flag_or_region(tmp_path, released):
    """The town's map states no regions, and two programs may draw different ones."""
    town = simulated(tmp_path, "town", seconds=20, seed=1, connected=50)
    with Cluster(tmp_path, town.city, nodes=3, program=released) as cluster:
        log = cluster.drive(town.reports, tmp_path / "log.jsonl").finish()
        vehicles = sorted({delivery["vehicle"] for delivery in log["delivery"]})

        def stored():
            regions = {entry["segment"]: entry["region"] for entry in cluster.status()["segments"]}
            flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
            dossiers = [json.loads(cluster.run("dossier", name, "--json").stdout) for name in vehicles]
            return (
                regions,
                sorted((flag["id"], flag["vehicle"], flag["kind"], flag["t"]) for flag in flags),
                [(one["version"], one["trust"], one["flags"]) for one in dossiers],
            )

        before = stored()
        assert before[1], "nothing was flagged"
        end(cluster, *cluster.names)
        for node in cluster.names:
            for milliseconds in range(60):
                process = start_alone(cluster, node, PROGRAM)
                time.sleep(milliseconds / 1000)
                process.kill()
                process.communicate()
        upgrade(cluster)
        after = stored()
        assert after[:2] == before[:2]
        # Shown trust is rounded down to a step, under a version of its own.
        for (version, trust, flags), was in zip(after[2], before[2], strict=True):
            assert (version, trust, flags) == was or (version > was[0] and was[1] - 0.1 < trust <= was[1])
            assert flags == was[2]


@before_format_5
def test_a_mixed_cluster_refuses_to_link_and_says_why(cluster):
    end(cluster, "n0")
    newer = start_alone(cluster, "n0", PROGRAM)
    try:
        said = next(line for line in newer.stderr if "refused n" in line)
        assert "runs another release" in said and "Stop every node" in said
        status = harborline("status", "--dir", cluster.dir, check=False)
        assert "runs another release" in status.stdout
    finally:
        newer.kill()
        newer.communicate()
    cluster.run("down")
    upgrade(cluster)


@before_format_5
def test_a_release_leaves_migrated_data_alone(cluster, released):
    cluster.run("down")
    upgrade(cluster)
    cluster.run("down")
    cluster.program = released
    refusal = cluster.run("node", "--name", "n0", check=False, timeout=10)
    assert "format" in refusal.stderr
    upgrade(cluster)


def test_the_copies_that_an_upgrade_asks_for_let_it_be_undone(cluster, traffic, released, tmp_path):
    cluster.drive(traffic.reports, tmp_path / "old.jsonl").finish()
    flagged = flagged_vehicles(cluster)
    assert flagged >= FIRST_LIARS
    cluster.run("down")
    copy = shutil.copytree(cluster.dir, tmp_path / "copy")
    upgrade(cluster)
    cluster.run("publish")
    cluster.run("down")
    shutil.rmtree(cluster.dir)
    shutil.copytree(copy, cluster.dir)
    cluster.program = released
    cluster.run("up")
    assert flagged_vehicles(cluster) == flagged


@pytest.mark.parametrize("emptied", [False, True])
def test_an_upgrade_that_was_undone_can_be_made_again(tmp_path, city, released, emptied):
    with Cluster(tmp_path, city, nodes=3, program=released) as cluster:
        cluster.run("down")
        copies = shutil.copytree(cluster.dir, tmp_path / "copies")
        upgrade(cluster)
        cluster.settle()
        cluster.run("down")
        if emptied:
            shutil.rmtree(cluster.dir)
        shutil.copytree(copies, cluster.dir, dirs_exist_ok=True)  # As `tar x` or `cp -a` puts them back.
        cluster.program = released
        cluster.run("up")
        convoy.catch_liars(cluster)
        cluster.run("down")
        upgrade(cluster)
        assert flagged_vehicles(cluster) == {"hider", "inventor"}

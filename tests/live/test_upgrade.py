"""A cluster of each release is upgraded, loses power and is taken back, under load and with flags.

HARBORLINE_RELEASED has the paths of their programs, between colons. `scripts/fault-campaign` builds them.
"""

import json
import os
import subprocess
import time
from pathlib import Path

import pytest
from convoy import START
from platoons import Platoons
from rig import PROGRAM, Cluster, eventually, harborline
from test_crowd import OneCoreCluster
from trial import Trial, end, flagged_vehicles, pause, simulated, swap_disk

RELEASED = {
    harborline("--version", program=path).stdout.strip(): path
    for path in os.environ.get("HARBORLINE_RELEASED", "").split(":")
    if path
}
pytestmark = pytest.mark.skipif(not RELEASED, reason="left to scripts/fault-campaign")
# Their stores are of format 1, and they can't read a later one.
OLDER_STORES = {"0.1.0"}

FIRST_LIARS = {"hider0", "inventor0"}


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=30, count=8)


@pytest.fixture(params=RELEASED)
def released(request):
    return RELEASED[request.param]


def only_for(versions):
    return pytest.mark.parametrize("released", sorted(versions), indirect=True)


@pytest.fixture
def cluster(tmp_path, traffic, released):
    with Cluster(tmp_path, traffic.city, nodes=4, program=released) as running:
        yield running


def program_of(cluster, node):
    return Path(f"/proc/{cluster.pid(node)}/exe").resolve()


def assert_all_run(cluster, program):
    assert {program_of(cluster, node) for node in cluster.names} == {Path(program).resolve()}


def await_first_flags(cluster):
    eventually(lambda: flagged_vehicles(cluster) >= FIRST_LIARS)


def crash(cluster, node):
    """It comes back as the version that it was."""
    cluster.program = program_of(cluster, node)
    end(cluster, node)
    time.sleep(0.5)
    cluster.run("up")


def start_alone(cluster, node, program):
    return subprocess.Popen(
        [program, "node", "--dir", cluster.dir, "--name", node], stderr=subprocess.PIPE, text=True
    )


def dossiers(cluster, vehicles):
    return [json.loads(cluster.run("dossier", name, "--json").stdout) | {"holder": 0} for name in vehicles]


def roll_under_load(cluster, traffic, client, program):
    cluster.program = client
    with Trial(cluster, traffic) as trial:
        await_first_flags(cluster)
        cluster.program = program
        for turn, node in enumerate(cluster.names):
            trial.at(5 + 5 * turn)
            cluster.run("nodes restart", node)
    assert_all_run(cluster, program)
    trial.assert_promises_kept()
    trial.assert_every_liar_caught()
    deliveries = trial.record.deliveries
    assert sum(delivery["latency_ms"] is None for delivery in deliveries) <= len(deliveries) // 100


@pytest.mark.parametrize("vehicles", ["old vehicles", "new vehicles"])
def test_a_rolling_upgrade_answers_every_vehicle_and_keeps_every_flag(cluster, traffic, released, vehicles):
    roll_under_load(cluster, traffic, released if vehicles == "old vehicles" else PROGRAM, PROGRAM)


@only_for(RELEASED.keys() - OLDER_STORES)
def test_a_rolling_restart_goes_back_on_the_same_disks(cluster, traffic, released):
    cluster.program = PROGRAM
    cluster.run("nodes restart")
    roll_under_load(cluster, traffic, PROGRAM, released)
    assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))


@only_for(RELEASED.keys() - OLDER_STORES)
def test_a_crowd_with_fronts_is_served_as_its_nodes_go_back_and_come_forward(tmp_path, released):
    junction = simulated(tmp_path, "intersection", seconds=40, seed=1, connected=180)
    with OneCoreCluster(tmp_path, junction.city, nodes=6) as cluster:
        cluster.settle()
        leader, heir, _ = cluster.status()["regions"][0]["replicas"]
        with Trial(cluster, junction) as trial:
            trial.at(2)
            cluster.program = released
            for node in (heir, leader):
                cluster.run("nodes restart", node)
            cluster.run("nodes restart")
            cluster.program = PROGRAM
            cluster.run("nodes restart")
        trial.assert_safe()
        trial.assert_healed()
        deliveries = trial.record.deliveries
        assert sum(delivery["latency_ms"] is None for delivery in deliveries) <= len(deliveries) // 100


def test_old_and_new_nodes_take_over_from_each_other(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        await_first_flags(cluster)
        cluster.program = PROGRAM
        for node in ("n0", "n2"):
            cluster.run("nodes restart", node)
        for node in cluster.names:
            crash(cluster, node)
            pause(cluster, node, seconds=0.8)
        # A new follower may stand in, above an old leader's numbers.
        for pair in (["n0", "n1"], ["n1", "n3"], ["n2", "n3"]):
            pause(cluster, *pair, seconds=1)
            time.sleep(0.5)
    assert len({program_of(cluster, node) for node in cluster.names}) == 2
    trial.assert_promises_kept()


def test_power_is_cut_under_load_and_the_new_program_starts_on_the_old_data(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        await_first_flags(cluster)
        trial.at(9)
        flagged = flagged_vehicles(cluster)
        end(cluster, *cluster.names)
        cluster.program = PROGRAM
        cluster.run("up")
        assert flagged_vehicles(cluster) >= flagged
    assert_all_run(cluster, PROGRAM)
    assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))
    trial.assert_promises_kept()


def test_power_cuts_during_the_migration_change_no_dossier_flag_or_region(tmp_path, released):
    """The town's map states no regions, and two programs may draw different ones."""
    town = simulated(tmp_path, "town", seconds=20, seed=1, connected=50)
    with Cluster(tmp_path, town.city, nodes=3, program=released) as cluster:
        with Trial(cluster, town) as trial:
            pass

        def stored():
            regions = {entry["segment"]: entry["region"] for entry in cluster.status()["segments"]}
            flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
            return regions, flags, dossiers(cluster, trial.record.group)

        cluster.program = PROGRAM
        before = stored()
        assert before[1], "nothing was flagged"
        end(cluster, *cluster.names)
        for node in cluster.names:
            for milliseconds in range(60):
                process = start_alone(cluster, node, PROGRAM)
                time.sleep(milliseconds / 1000)
                process.kill()
                process.communicate()
        cluster.run("up")
        assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))
        assert stored() == before


@only_for(RELEASED.keys() & OLDER_STORES)
def test_the_old_program_leaves_new_data_alone_and_goes_back_by_blank_disks(cluster, traffic, released):
    cluster.program = PROGRAM
    cluster.run("nodes restart")
    with Trial(cluster, traffic) as trial:
        await_first_flags(cluster)
        cluster.program = released
        end(cluster, "n0")
        refusing = start_alone(cluster, "n0", released)
        assert "format 2" in refusing.communicate(timeout=10)[1]
        assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))
        for node in cluster.names:
            if node != "n0":
                end(cluster, node)
            swap_disk(cluster, node)
            cluster.run("up")
            cluster.settle()
    assert_all_run(cluster, released)
    trial.assert_promises_kept()
    assert any(flag["t"] < START + 7 for flag in trial.record.flags)

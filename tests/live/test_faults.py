"""Nodes fail under load, and the record of what the vehicles sent and got is checked against each promise."""

import json
import signal
import subprocess
import time
from contextlib import nullcontext

import promises
import pytest
from convoy import START, lat_lon
from lateness import give_up
from platoons import THIN_SEGMENT, Platoons
from rig import PROGRAM, Cluster, eventually
from trial import Trial, copy_disk, end, flagged_vehicles, pause, paused, starve, swap_disk


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=13)


@pytest.fixture
def cluster(tmp_path, traffic):
    with Cluster(tmp_path, traffic.city, nodes=4) as running:
        yield running


def test_leaders_and_followers_are_killed_stopped_and_paused(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        for second, rank, how in (
            (2.3, 0, signal.SIGKILL),
            (3.6, 1, signal.SIGKILL),
            (5, 0, signal.SIGTERM),
            (6.3, 2, signal.SIGTERM),
        ):
            trial.at(second)
            end(cluster, trial.replicas(f"hider{int(second / 2) - 1}")[rank], how=how)
            time.sleep(0.4)
            cluster.run("up")
        for rank in (0, 1):
            pause(cluster, trial.replicas("hider3")[rank], seconds=0.8)
    trial.assert_promises_kept()
    trial.assert_every_liar_caught()


def loner(trial, since, until):
    deliveries = trial.record.deliveries
    return [one for one in deliveries if one["vehicle"] == "loner0" and since < one["t"] - START < until]


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_leader_left_alone_gives_no_weight_and_answers_until_its_lease_ends(cluster, traffic, fault):
    with Trial(cluster, traffic) as trial:
        trial.at(2.5)
        _, *followers = trial.replicas("loner0")
        began = trial.drive.elapsed()
        with paused(cluster, *followers) if fault == "paused" else nullcontext(cluster.kill(*followers)):
            struck = trial.drive.elapsed()
            trial.at(began + 3)
        cluster.run("up")
    trial.assert_promises_kept()
    assert {one["latency_ms"] for one in loner(trial, struck + 1, began + 2.5)} <= {None}
    if struck > began + 0.05:
        give_up("a busy machine made the fault late, so the lease's end is not known")
    degraded = {one["degraded"] for one in loner(trial, began + 0.3, began + 1) if one["latency_ms"]}
    assert degraded == {True} or (not degraded and START + began + 0.45 in trial.record.stalls)
    assert {one["latency_ms"] for one in loner(trial, began + 1, began + 2.5)} == {None}


def test_a_follower_left_alone_answers_nothing_and_says_why(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        trial.at(2.5)
        end(cluster, *trial.replicas("loner0")[:2])
        began = trial.drive.elapsed()
        trial.at(began + 2)
        assert "hears no leader, and needs more of" in cluster.run("status", check=False).stdout
        trial.at(began + 3)
        cluster.run("up")
    trial.assert_promises_kept()
    assert {one["latency_ms"] for one in loner(trial, began + 0.1, began + 2.5)} == {None}
    assert not any(
        scene["segment"] == THIN_SEGMENT and 0.1 < scene["t"] - START - began < 2.5
        for scene in trial.record.scenes
    )


def test_a_leader_and_a_follower_and_then_all_nodes_are_killed(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        trial.at(2.6)
        end(cluster, *trial.replicas("hider0")[:2])
        trial.at(4)
        cluster.run("up")
        trial.at(6.5)
        end(cluster, *cluster.names)
        cluster.run("up")
        pause(cluster, *cluster.names, seconds=1)
    trial.assert_promises_kept()


def test_a_liar_whose_leader_is_killed_every_second_is_caught_in_time(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        for second in range(2, 10):
            trial.at(second + 0.3)
            end(cluster, trial.replicas("hider0" if second < 6 else "inventor3")[0])
            cluster.run("up")
    trial.assert_promises_kept()
    trial.assert_every_liar_caught()


def test_a_liar_that_tells_another_story_to_another_node_is_caught_in_time(cluster, traffic, tmp_path):
    alibi = tmp_path / "alibi.jsonl"
    with Trial(cluster, traffic) as trial:
        trial.at(1.2)
        leader = trial.replicas("hider0")[0]
        road = next(index for index in range(6, 11) if cluster.segment(f"road-{index}")["leader"] != leader)
        lat, lon = lat_lon((road - 0.5) * traffic.region_m, 60)
        parked = {"vehicle": "hider0", "lat": lat, "lon": lon, "heading": 90, "speed": 0, "objects": []}
        alibi.write_text("".join(json.dumps(parked | {"t": START + tick / 10}) + "\n" for tick in range(60)))
        answers = cluster.drive(alibi, tmp_path / "alibi.log").finish()["delivery"]
    assert sum(answer["latency_ms"] is not None for answer in answers) > 30
    assert not promises.breaches(trial.record, traffic.lies)
    caught = min(stamp["t"] for stamp in trial.record.stamps()["hider0"] if stamp["trust"] < 0.5)
    assert caught < trial.record.stalls.after(traffic.lies[0].begins, 3)


def test_a_liar_that_is_handed_off_every_second_while_nodes_die_is_caught(tmp_path):
    traffic = Platoons(tmp_path, seconds=12, count=1, speed=15, region_m=15)
    with Cluster(tmp_path, traffic.city, nodes=4) as cluster:
        with Trial(cluster, traffic) as trial:
            # The kills drift across the handoff's phase.
            for turn in range(7):
                trial.at(1.5 + 1.13 * turn)
                end(cluster, trial.replicas("hider0")[0])
                cluster.run("up")
        trial.assert_promises_kept()
        trial.assert_every_liar_caught()


@pytest.mark.parametrize("disk", ["blank", "copied hot", "copied cold"])
def test_a_leader_returns_with_a_bad_disk_and_is_then_needed(cluster, traffic, disk):
    with Trial(cluster, traffic) as trial:
        trial.at(1)
        victim = trial.replicas("hider0")[0]
        if disk == "copied cold":
            end(cluster, victim)
        copy = None if disk == "blank" else copy_disk(cluster, victim)
        cluster.run("up")
        eventually(lambda: "hider0" in flagged_vehicles(cluster))
        other = next(node for node in trial.replicas("hider0") if node != victim)
        end(cluster, *cluster.names if disk == "copied hot" else [victim])
        swap_disk(cluster, victim, copy)
        cluster.run("up")
        end(cluster, other)
    trial.assert_promises_kept()


def test_an_old_disk_and_a_lagging_follower_do_not_outvote_the_one_good_copy(tmp_path, traffic):
    with Cluster(tmp_path, traffic.city, nodes=3) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1)
            leader, restored, lagging = trial.replicas("hider0")
            with paused(cluster, restored):
                copy = copy_disk(cluster, restored)
            with paused(cluster, lagging):
                trial.at(4.5)
                end(cluster, leader, restored)
                swap_disk(cluster, restored, copy)
            alone = subprocess.Popen(
                [PROGRAM, "node", "--dir", cluster.dir, "--name", restored], stderr=subprocess.DEVNULL
            )
            trial.at(6.5)
            assert {segment["leader"] for segment in cluster.status()["segments"]} == {None}
            cluster.run("up")
        trial.assert_promises_kept()
        assert any(flag["vehicle"] == "hider0" and flag["t"] < START + 4.5 for flag in trial.record.flags)
    alone.wait()


def test_a_node_that_was_replaced_returns_and_harms_nothing(tmp_path):
    traffic = Platoons(tmp_path, seconds=44, count=3)
    with Cluster(tmp_path, traffic.city, nodes=4) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1)
            victim, other, *_ = trial.replicas("loner0")
            end(cluster, victim)
            eventually(
                lambda: all(
                    victim not in one["replicas"] and one["working"] == 3
                    for one in cluster.status()["regions"]
                ),
                timeout=36,
            )
            end(cluster, other)
            time.sleep(1)
            cluster.run("up")
        trial.assert_promises_kept()
        trial.assert_every_liar_caught()


def test_drive_is_paused_and_a_second_drive_finds_every_dossier_as_it_was(cluster, traffic, tmp_path):
    with Trial(cluster, traffic) as first:
        for second, seconds in ((1.5, 0.2), (3, 0.6), (8, 1.5)):
            first.at(second)
            first.drive.process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            first.drive.process.send_signal(signal.SIGCONT)
    first.assert_promises_kept()
    assert any(delivery["stale"] for delivery in first.record.deliveries)

    def dossiers():
        return [
            json.loads(cluster.run("dossier", name, "--json").stdout) | {"holder": 0}
            for name in first.record.group
        ]

    before = dossiers()
    end(cluster, *cluster.names)
    swap_disk(cluster, "n0")
    cluster.run("up")
    assert dossiers() == before

    # The same vehicles are back at the start of the road, and now all are honest.
    with Trial(cluster, Platoons(tmp_path, seconds=3, lies=False, spare_s=0), "second") as second:
        pass
    second.traffic.city = traffic.city
    second.assert_safe()
    second.assert_healed()
    for vehicle, stamps in second.record.stamps().items():
        last = first.record.stamps()[vehicle][-1]
        assert all(
            stamp["version"] >= last["version"] and stamp["flags"] == last["flags"] for stamp in stamps
        )
    highest = {scene["segment"]: scene["frame"] for scene in first.record.scenes}
    assert all(scene["frame"] > highest.get(scene["segment"], 0) for scene in second.record.scenes)


@pytest.mark.parametrize("starved", ["vehicles", "nodes", "both"])
def test_starved_vehicles_and_nodes_cost_only_time(cluster, traffic, starved):
    with Trial(cluster, traffic) as trial:
        trial.at(1.5)
        vehicles, nodes = [trial.drive.process.pid], [cluster.pid(node) for node in cluster.names]
        for cores in (0.03, 0.01, 0.003):
            starve(
                {"vehicles": vehicles, "nodes": nodes, "both": vehicles + nodes}[starved], cores, seconds=2.5
            )
    trial.assert_promises_kept()
    assert any(one["stale"] or one["latency_ms"] is None for one in trial.record.deliveries)


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_cluster_too_small_to_fail_over_loses_only_time(tmp_path, traffic, nodes):
    with Cluster(tmp_path, traffic.city, nodes) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(2.6)
            end(cluster, "n0")
            trial.at(3.5)
            cluster.run("up")
            trial.at(5.5)
            pause(cluster, "n0", seconds=0.7)
            trial.at(7.5)
            end(cluster, *cluster.names)
            if nodes == 2:
                swap_disk(cluster, "n1")
            cluster.run("up")
        trial.assert_promises_kept()

"""Marks, beliefs and evidence carry over while the links between neighbours, and their leaders, fail."""

import random
import time
from pathlib import Path

import pytest
from continuity import WithTracers, assert_continuous, without_marks_of_returns
from network import VEHICLES, WiredCluster
from test_campaign import COUNT, FIRST, Nemesis
from trial import HEALS_IN_S, Trial, end, pause

SEEDS = range(FIRST, FIRST + max(1, COUNT // 3))


def assert_marks_end(trial: Trial) -> None:
    """Or a service that marked every scene would pass."""
    calm_from = trial.calm_from + HEALS_IN_S
    scenes = without_marks_of_returns(trial.record)
    assert len(trial.between(scenes, calm_from)) > 0.9 * len(trial.between(trial.record.scenes, calm_from))
    assert trial.share(scenes, lambda scene: not scene.get("truncated"), calm_from) >= 0.999


@pytest.mark.parametrize("seed", SEEDS)
def test_a_link_between_two_leaders_is_cut_for_a_moment_again_and_again(tmp_path: Path, seed: int) -> None:
    """Most cuts are too short for a takeover, so only the neighbours' own word can tell of them."""
    traffic, draw = WithTracers(tmp_path, 20, count=6, region_m=60), random.Random(seed)
    with WiredCluster(tmp_path, traffic.city, nodes=6) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1.5)
            while trial.drive.elapsed() < 15:
                deaf, *senders = draw.sample(cluster.names, draw.choice([2, 3]))
                with cluster.deafened({deaf: senders}, loss_percent=draw.choice([30, 100, 100])):
                    time.sleep(draw.choice([0.02, 0.06, 0.12, 0.3, 0.7]))
                time.sleep(draw.choice([0.1, 0.4]))
        trial.assert_promises_kept()
    assert assert_continuous(trial.record, traffic.lies)["tracers next door"] > 50
    assert_marks_end(trial)


@pytest.mark.parametrize("seed", SEEDS)
def test_liars_change_region_and_lose_their_leaders_every_second(tmp_path: Path, seed: int) -> None:
    traffic, draw = WithTracers(tmp_path, 30, count=8, speed=15, region_m=15), random.Random(seed)
    with WiredCluster(tmp_path, traffic.city, nodes=4) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1.5)
            while trial.drive.elapsed() < 25:
                node, fault = draw.choice(cluster.names), draw.choice(["kill", "pause", "cut"])
                if fault == "kill":
                    end(cluster, node)
                    cluster.start_missing()
                elif fault == "pause":
                    pause(cluster, node, seconds=0.3)
                else:
                    with cluster.split([node], [*cluster.others(node), VEHICLES]):
                        time.sleep(0.3)
                time.sleep(draw.uniform(0.4, 0.8))
        trial.assert_promises_kept()
    trial.assert_every_liar_caught()
    assert assert_continuous(trial.record, traffic.lies)["stamps of liars under suspicion"] > 20


@pytest.mark.parametrize("seed", SEEDS)
def test_random_faults_lose_nothing_that_should_carry_over(tmp_path: Path, seed: int) -> None:
    traffic = WithTracers(tmp_path, 40, count=8, region_m=100)
    with WiredCluster(tmp_path, traffic.city, nodes=3 + seed % 4) as cluster:
        with Trial(cluster, traffic) as trial:
            nemesis = Nemesis(cluster, seed)
            while trial.drive.elapsed() < 32:
                nemesis.strike()
                time.sleep(0.5)
            nemesis.heal()
        trial.assert_promises_kept()
    assert assert_continuous(trial.record, traffic.lies)["verified beliefs"] > 100

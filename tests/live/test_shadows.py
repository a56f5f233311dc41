"""How many scenes a fault marks truncated, and for how long. Run it with -s for the figures.

HARBORLINE_SLOW adds larger faults in a larger city.
"""

import os
import random
import signal
from contextlib import nullcontext
from statistics import mean
from types import SimpleNamespace

import pytest
from far_links import FarCluster
from network import WiredCluster
from rig import ROOT, harborline
from trial import Trial

SLOW = pytest.mark.skipif(not os.environ.get("HARBORLINE_SLOW"), reason="set HARBORLINE_SLOW")
FAULT_AT_S = 4


def traffic_of(folder, columns, vehicles, seconds):
    traffic = SimpleNamespace(city=folder / "city.geojson", reports=folder / "reports.jsonl", seconds=seconds)
    settings = [f"city={{columns={columns},rows=2}}", f"traffic={{connected={vehicles},unconnected=50}}",
                "hot_spot={connected=0,unconnected=0,pedestrians=0}", "liars=[]"]
    harborline("simulate", "--scenario", ROOT / "scenarios" / "harborline.toml", "--duration", seconds,
               *(f"--set={line}" for line in settings), "--city", traffic.city, "--reports", traffic.reports)
    return traffic


def marks(trial, *span):
    return [bool(scene.get("truncated")) for scene in trial.between(trial.record.scenes, *span)]


def marked_share(trial, since_s):
    scenes = trial.between(trial.record.scenes, 0, trial.traffic.seconds)
    return 1 - trial.share(scenes, lambda scene: not scene.get("truncated"), since_s)


def print_shadow(trial, since_s):
    degraded = mean(one["degraded"] for one in trial.between(trial.record.deliveries, since_s))
    print(f"\n{trial.fresh_share(since_s):.1%} fresh, {degraded:.1%} degraded, "
          f"{marked_share(trial, since_s):.1%} marked. Marked in each second:",
          *(f"{mean(marks(trial, since_s + second, since_s + second + 1) or [0]):.0%}"
            for second in range(int(trial.traffic.seconds - since_s))))


def marks_after_a_crash(cluster, traffic, how):
    with Trial(cluster, traffic) as trial:
        trial.at(FAULT_AT_S)
        cluster.signal("n1", how)
        crashed_s = trial.drive.elapsed()
    print_shadow(trial, crashed_s)
    trial.assert_safe()
    until_s = trial.record.stalls.after(trial.start + crashed_s, 0.6) - trial.start
    return mean(marks(trial, crashed_s, until_s)), marked_share(trial, crashed_s + 1)


def marks_over_far_links(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        pass
    print_shadow(trial, 2)
    trial.assert_safe()
    assert trial.fresh_share(2) > 0.95
    return marked_share(trial, 2)


@pytest.fixture(scope="module")
def town(tmp_path_factory):
    return traffic_of(tmp_path_factory.mktemp("town"), columns=2, vehicles=30, seconds=12)


@pytest.fixture(scope="module")
def district(tmp_path_factory):
    return traffic_of(tmp_path_factory.mktemp("district"), columns=4, vehicles=120, seconds=24)


def test_a_crash_marks_scenes_for_a_second(tmp_path, town):
    with WiredCluster(tmp_path, town.city, nodes=5) as cluster:
        at_first, later = marks_after_a_crash(cluster, town, signal.SIGKILL)
    assert at_first > 0 and later < 0.05


def test_links_with_a_round_trip_of_60_ms_mark_few_scenes(tmp_path, town):
    with FarCluster(tmp_path, town.city, nodes=5, round_trip_s=0.06) as cluster:
        assert marks_over_far_links(cluster, town) < 0.05


@SLOW
def test_far_links_mark_few_scenes_of_a_district(tmp_path, district):
    with FarCluster(tmp_path, district.city, nodes=12, round_trip_s=0.06) as cluster:
        assert marks_over_far_links(cluster, district) < 0.05


@SLOW
@pytest.mark.parametrize("fault", ["crash", "tenth", "zone", "halves", "quorum"])
def test_the_shadow_of_a_larger_fault_hides_no_wrong_answer(tmp_path, district, fault):
    with WiredCluster(tmp_path, district.city, nodes=20) as cluster:
        cluster.run("nodes zone", *(f"{name}=z{index % 3}" for index, name in enumerate(cluster.names)))
        cluster.settle()
        status = cluster.status()
        victims = {
            "crash": ["n1"],
            "tenth": random.Random(1).sample(cluster.names, 2),
            "zone": status["zones"][0]["nodes"],
            "halves": [],
            "quorum": status["regions"][0]["replicas"][1:4],
        }[fault]
        halves = cluster.split(cluster.names[:10], cluster.names[10:])
        with Trial(cluster, district) as trial:
            trial.at(FAULT_AT_S)
            cluster.kill(*victims)
            with halves if fault == "halves" else nullcontext():
                began_s = trial.drive.elapsed()
                trial.at(district.seconds)
    print_shadow(trial, began_s)
    trial.assert_safe()

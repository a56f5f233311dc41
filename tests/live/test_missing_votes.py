"""Votes that are missing with no doubt, and doubt with no vote missing. See journal/bugs/YC*.md."""

from dataclasses import dataclass

import pytest
from rig import Cluster
from sketch import START, Log, Sketch, Thing, Vehicle, lying, ring
from street import statuses
from test_cut_neighbours import NEAR
from test_cut_witnesses import FIVE, ONE_ROAD
from trial import end

PHANTOM = Thing("pedestrian", (247, 9))


@dataclass
class SlowInTheEast(Sketch):
    """The vehicles named east report once a second. All see them all the time."""

    def reports(self):
        return [one for one in super().reports()
                if not one["vehicle"].startswith("east") or int((one["t"] - START) * 10 + 1e-3) % 10 == 0]


def play(folder, sketch, kills_follower_at=None):
    sketch.write_with_a_region_for_each_road(folder)
    with Cluster(folder, folder / "city.geojson", nodes=3) as cluster:
        leader = cluster.segment("main")["leader"]
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        if kills_follower_at:
            drive.wait_until(kills_follower_at)
            end(cluster, next(name for name in cluster.names if name != leader))
        records = drive.finish()
    return Log(records["scene"] + records["flag"], sketch.ground)


def before_slow_witnesses(folder, places, across_a_boundary):
    """From 4 s the liars invent a pedestrian. Five others see that she is not there."""
    liars = [lying(Vehicle(f"liar{index}", place, fields=NEAR), adds=PHANTOM, when=lambda at: at >= 4)
             for index, place in enumerate(places)]
    roads = {} if across_a_boundary else {"roads": ONE_ROAD}
    return play(folder, SlowInTheEast([*liars, *FIVE], seconds=10, **roads))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_phantom_is_not_verified_whose_slow_deniers_are_across_a_boundary(tmp_path, trigger):
    log = before_slow_witnesses(tmp_path, [(240, 20), (243, -6), (234, 6)], trigger)
    shown = statuses(log, PHANTOM, 5, 9) - {None}
    assert shown and "verified" not in shown


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_is_caught_whose_slow_witnesses_are_across_a_boundary(tmp_path, trigger):
    assert set(before_slow_witnesses(tmp_path, [(234, 6)], trigger).caught()) == {"liar0"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_is_caught_though_a_far_vehicle_parks_while_a_follower_is_down(tmp_path, trigger):
    """A follower dies at 3 s, and the lie lasts from 4 s to 10 s. In the control nobody parks."""
    first, *witnesses = ring(5)
    liar = lying(first, adds=Thing("pedestrian", (0, 0)), when=lambda at: at >= 4)
    far = Vehicle("far", (240, 0), sends=lambda at: at < 3.5 or not trigger)
    sketch = Sketch([liar, *witnesses, far], seconds=10, roads={"main": [(-250, 0), (250, 0)]})
    assert set(play(tmp_path, sketch, kills_follower_at=3).caught()) == {"v0"}

"""A change of leader must accuse nobody whom one leader would have spared."""

import signal
from dataclasses import replace

import pytest
from lateness import give_up
from rig import Cluster, read_log
from sketch import Log
from street import Box, Car, Street, cars
from test_excuses import BOOTH
from test_visibility import PARKED, beside

ARRIVES_S, HANDOVER_S, SECONDS = 2, 4.7, 7


def caught_once(folder, sketch, hands_over):
    """None if the leader changed by itself, or a scene was degraded."""
    folder.mkdir()
    sketch.write_with_a_region_for_each_road(folder)
    with Cluster(folder, folder / "city.geojson", nodes=3) as cluster:
        cluster.settle()
        leader = cluster.segment("main")["leader"]
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        if hands_over:
            drive.wait_until(HANDOVER_S)
            cluster.signal(leader, signal.SIGTERM)
        drive.process.communicate()
    log = Log(read_log(folder / "log.jsonl")["scene"], sketch.ground)
    scenes = log.between(1)
    epochs = {one["frame"] >> 28 for one in scenes}
    is_calm = len(epochs) == 1 and not any(one.get("degraded") for one in scenes)
    return set(log.caught()) if hands_over or is_calm else None


def caught_in(folder, sketch, trigger):
    """A handover shows the bug unless the first reports that it meets come in a lucky order."""
    for attempt in range(8):
        caught = caught_once(folder / str(attempt), sketch, trigger)
        if caught or (caught is not None and not trigger):
            return caught
    if not trigger:
        give_up("a busy machine kept changing the leader")
    return set()


def has_arrived(second):
    return second >= ARRIVES_S


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_handover_flags_no_car_that_has_just_started_behind_an_unmapped_wall(tmp_path, trigger):
    wall = Box("unknown", (0, 8), size=(60, 3, 4.5))
    vehicles = [*cars((-13, 1), (-3, -3), (7, 2), (15, -4)), Car("behind", (6, 17), sends=has_arrived)]
    things = [Box("pedestrian", (-3, 14)), Box("truck", (-12, 20)), *PARKED]
    caught = caught_in(tmp_path, Street(beside(wall, vehicles), things, SECONDS), trigger)
    assert not caught


def at_a_booth(index):
    """A person walks behind a booth that only one of four cars lists. Each is later than the last."""
    east = 130 * index
    booth = replace(BOOTH, place=(BOOTH.place[0] + east, BOOTH.place[1]))
    walker = Box("pedestrian", (east - 8.3 - 0.13 * index, 22), (1.3, 0))
    others = cars((east - 12, 2), (east + 14, 3), (east + 8, 14), prefix=f"other{index}-",
                  tells=lambda second, seen: [box for box in seen if box is not booth])
    return [*others, Car(f"honest{index}", (east, 0))], [booth, walker]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_handover_flags_no_car_for_a_person_who_is_just_going_behind_a_booth(tmp_path, trigger):
    vehicles, things = (sum(lists, []) for lists in zip(*map(at_a_booth, range(12))))
    street = Street(vehicles, things, seconds=8.5, roads={"main": [(-100, 0), (1600, 0)]})
    caught = caught_in(tmp_path, street, trigger)
    assert not caught

"""One short fault neither ends a liar's run nor keeps it from beginning."""

import signal
from dataclasses import replace

import pytest
from lateness import give_up
from rig import Cluster
from sketch import Log, Sketch, Thing, lying, ring
from street import Box, Street, cars
from trial import end, pause

PARKED = [Box("car", place) for place in [(-32, -22), (30, -25), (38, 12), (-35, 15), (0, -38)]]
LIAR, *WITNESSES = cars((-20, -3), (15, 9), (-6, 18), (4, -17), (17, -8))
LIES_FROM_S = 4


def is_turn(second, turn):
    return round(second * 10 - 0.45) % 10 == turn % 10


def liar(**lie):
    return lying(LIAR, when=lambda second: second >= LIES_FROM_S, **lie)


def thinned(vehicle):
    """It lists each thing once a second."""

    def tells(second, seen):
        return [one for one in vehicle.tells(second, seen) if is_turn(second, round(sum(one.place)))]

    return replace(vehicle, tells=tells, fields={"thinned": True})


def assert_caught_as_if_it_stayed(folder, street, hands_over, by_s):
    street.write_with_a_region_for_each_road(folder)
    with Cluster(folder, folder / "city.geojson", nodes=3) as cluster:
        leader = cluster.segment("main")["leader"]
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        if hands_over:
            drive.wait_until(LIES_FROM_S + 1.8)
            if drive.elapsed() > LIES_FROM_S + 2.1:
                give_up("a busy machine made the handover late")
            end(cluster, leader, how=signal.SIGTERM)
        log = Log(drive.finish()["scene"], street.ground)
    assert log.caught().get(LIAR.name, street.seconds) < LIES_FROM_S + by_s


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize("kind, instead", [("truck", None), ("car", Box("car", (1, 3)))])
def test_a_thinned_liars_run_goes_on_through_a_handover(tmp_path, trigger, kind, instead):
    target = Box(kind, (0, 0))
    street = Street([thinned(liar(hides=target, adds=instead)), *WITNESSES], [target, *PARKED], seconds=14)
    assert_caught_as_if_it_stayed(tmp_path, street, trigger, by_s=4.2)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_phantoms_run_goes_on_through_a_handover_among_slow_witnesses(tmp_path, trigger):
    """A truck stands among them, so only two of the four can deny the phantom."""
    teller, *witnesses = ring(5, radius=18)
    turns = {one.name: 3 * index for index, one in enumerate(witnesses, 1)}

    class Slow(Sketch):
        def reports(self):
            return [one for one in super().reports()
                    if one["vehicle"] == teller.name or is_turn(one["t"], turns[one["vehicle"]])]

    teller = lying(teller, adds=Thing("pedestrian", (8, -6)), when=lambda second: second >= LIES_FROM_S)
    sketch = Slow([teller, *witnesses], [Thing("truck", (0, 0)), *PARKED[:4]], seconds=14, noise_m=0.1)
    assert_caught_as_if_it_stayed(tmp_path, sketch, trigger, by_s=4.2)


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize("kind", ["pedestrian", "car"])
def test_a_hider_that_begins_while_scenes_are_degraded_is_caught(tmp_path, trigger, kind):
    """Both followers are paused from 1 s before the lie until 0.5 s into it."""
    target = Box(kind, (0, 0))
    street = Street([liar(hides=target), *WITNESSES], [target, *PARKED], seconds=12)
    street.write_with_a_region_for_each_road(tmp_path)
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        leader = cluster.segment("main")["leader"]
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        if trigger:
            drive.wait_until(LIES_FROM_S - 1)
            if drive.elapsed() > LIES_FROM_S - 0.5:
                give_up("a busy machine made the pause late")
            pause(cluster, *(node for node in cluster.names if node != leader), seconds=1.5)
        log = Log(drive.finish()["scene"], street.ground)
    assert LIAR.name in log.caught()

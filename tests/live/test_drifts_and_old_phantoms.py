"""Phantoms that are older than their witnesses, and shared errors of position that look like phantoms."""

import math
import random

import pytest
from sketch import START, Sketch, Thing, Vehicle, ring
from weight import without_weight

STOP_S = 8


def flags_after_a_drift(folder, drifting, vehicles, drift_m=8, over_s=10, noise_m=0, people=()):
    parked = [Thing("car", (12 * math.cos(1.1 * index), 10 * math.sin(1.1 * index))) for index in range(6)]
    things = parked + [Thing("pedestrian", place) for place in people]
    sketch = Sketch(ring(vehicles, radius=25), things, seconds=over_s + 14, noise_m=noise_m)
    reports = sketch.reports()
    for report in reports:
        if int(report["vehicle"][1:]) < drifting:
            report["lat"] += drift_m * min(max((report["t"] - START - 5) / over_s, 0), 1) / 111300
    return sketch.replay(folder, reports).flags


@without_weight("v0 v1 v2 v3", "lost_position")
@pytest.mark.parametrize(("drifting", "vehicles"), [(3, 8), (3, 12), (4, 12)])
@pytest.mark.parametrize("noise_m", [0, 0.15])
def test_several_that_drift_off_together_are_not_flagged(tmp_path, drifting, vehicles, noise_m):
    assert not flags_after_a_drift(tmp_path, drifting, vehicles, noise_m=noise_m)


@without_weight("v0 v1 v2 v3", "lost_position")
@pytest.mark.parametrize("drift_m", [11, 12, 13, 15, 18, 20, 25])
@pytest.mark.parametrize(("drifting", "vehicles"), [(3, 8), (4, 12)])
def test_nor_are_they_if_they_drift_far(tmp_path, drifting, vehicles, drift_m):
    people = [(0, 0), (3, -2), (-4, 1)]
    assert not flags_after_a_drift(tmp_path, drifting, vehicles, drift_m, 3, noise_m=0.1, people=people)


@without_weight("v0 v1 v2", "lost_position")
@pytest.mark.parametrize(("vehicles", "drift_m", "over_s"), [(8, 6, 20), (12, 4, 10)])
def test_three_that_drift_slowly_are_not_flagged(tmp_path, vehicles, drift_m, over_s):
    assert not flags_after_a_drift(tmp_path, 3, vehicles, drift_m, over_s)


@without_weight("v0 v1 v2 v3", "lost_position")
def test_four_that_drift_into_the_middle_of_the_rest_are_not_flagged(tmp_path):
    assert not flags_after_a_drift(tmp_path, 4, 12, 25, over_s=3, noise_m=0.1)


@without_weight("v3 v4", "lost_position")
def test_two_that_share_an_error_take_no_weight_from_four_that_were_silent_for_a_while(tmp_path):
    displaced = {"v3", "v4"}
    sketch = Sketch(ring(6, radius=20), [Thing("truck", (0, 0))], seconds=30, noise_m=0.1)
    reports = []
    for report in sketch.reports():
        second = report["t"] - START
        if report["vehicle"] in displaced:
            report["lat"] += 3.5 / 111300
        if second >= 2 if report["vehicle"] in displaced else not 5 <= second < 9:
            reports.append(report)
    assert sketch.replay(tmp_path, reports).caught().keys() <= displaced


@without_weight("v0 v1 v2 v3", "lost_position")
@pytest.mark.parametrize("jump_m", [4, 8])
def test_four_of_one_group_that_share_an_error_are_not_flagged(tmp_path, jump_m):
    parked = [Thing("car", (12 * math.cos(1.1 * index), 10 * math.sin(1.1 * index))) for index in range(6)]
    sketch = Sketch(ring(7, radius=25), parked, seconds=14, noise_m=0.1)
    reports = sketch.reports()
    for report in reports:
        if int(report["vehicle"][1:]) < 4:
            report["group"] = "depot"
            report["lat"] += jump_m * (report["t"] >= START + 5) / 111300
    assert not sketch.replay(tmp_path, reports).flags


def queue(seed, lanes, connected):
    draw = random.Random(seed)
    places = [(7.5 * step + draw.gauss(0, 0.4), 3.5 * lane) for step in range(-4, 4) for lane in range(lanes)]
    draw.shuffle(places)
    vehicles = [Vehicle(f"v{index}", place) for index, place in enumerate(places[:connected])]
    return Sketch(vehicles, [Thing("car", place) for place in places[connected:]], seconds=12, noise_m=0.1)


def flags_after_a_jump_in_a_queue(folder, jump_m, seed):
    sketch = queue(seed, lanes=3, connected=4)
    reports = sketch.reports()
    for report in reports:
        if report["vehicle"] == "v0" and report["t"] >= START + 4:
            report["lon"] += jump_m[0] / 66300
            report["lat"] += jump_m[1] / 111300
    return sketch.replay(folder, reports).flags


@without_weight("v0", "lost_position")
@pytest.mark.parametrize("seed", [3, 6, 7])
def test_one_vehicle_whose_position_jumps_is_no_majority(tmp_path, seed):
    assert not flags_after_a_jump_in_a_queue(tmp_path, (2.9, 2), seed)


@without_weight("v0", "lost_position")
def test_nor_is_it_flagged_if_it_jumps_by_a_lane(tmp_path):
    assert not flags_after_a_jump_in_a_queue(tmp_path, (0, 3.5), seed=1)


@without_weight("v0 v1 v2 v3", "lost_position")
@pytest.mark.parametrize(("seed", "out_m"), [(0, 3.5), (1, 3.5), (2, 9)])
def test_two_in_a_queue_that_share_an_error_get_nobody_flagged(tmp_path, seed, out_m):
    sketch = queue(seed, lanes=2, connected=6)
    reports = sketch.reports()
    for report in reports:
        report["lon"] -= out_m * (report["vehicle"] in ("v0", "v1")) / 66300
        for entry in report["objects"]:
            entry.update(length=4.5, width=1.8, height=1.5, heading=90)
    log = sketch.replay(tmp_path, reports)
    assert not log.flags
    assert log.caught().keys() <= {"v0", "v1"}


@pytest.mark.parametrize("apart_m", [8, 24])
def test_a_knot_of_people_that_three_inventors_lack_does_not_excuse_their_phantom(tmp_path, apart_m):
    knot = [Thing("pedestrian", (-2 + step * 0.85, apart_m)) for step in (-1, 0, 1)]

    def tells(second, seen):
        return [thing for thing in seen if thing not in knot] + [Thing("pedestrian", (0, 0))] * (second >= 4)

    liars = [Vehicle(f"liar{north}", (-32, north), tells=tells) for north in (-6, 0, 6)]
    log = Sketch([*liars, *ring(7, (6, 0), 14)], knot, seconds=9).replay(tmp_path)
    assert {flag["vehicle"] for flag in log.flags if flag["kind"] == "phantom"} == {one.name for one in liars}


class Arriving(Vehicle):
    """Comes straight towards the origin at 15 m/s, and brakes to stop at its place."""

    def body(self):
        def at(second):
            left_s = max(STOP_S - second, 0)
            to_go_m = 2.5 * min(left_s, 3) ** 2 + 15 * max(left_s - 3, 0)
            return [part * (1 + to_go_m / math.hypot(*self.place)) for part in self.place]

        body = Thing("car", self.place)
        body.at = at
        body.fields = {"v_east": None, "v_north": None}
        return body


@pytest.mark.parametrize(
    ("kind", "count", "radius"),
    [
        ("car", 2, 20),
        ("car", 5, 33),
        ("pedestrian", 5, 28),
        ("pedestrian", 2, 28),
        ("cyclist", 2, 15),
        ("cyclist", 5, 22),
        ("car", 2, 33),
    ],
)
def test_a_phantom_that_was_listed_before_its_witnesses_came(tmp_path, kind, count, radius):
    witnesses = {one.name: Arriving(one.name, one.place) for one in ring(count, radius=radius)}
    liar = Vehicle("liar", (-3, -9), tells=lambda second, seen: [*seen, Thing(kind, (0, 0))])
    sketch = Sketch([*witnesses.values(), liar], [], seconds=14)
    reports = sketch.reports()
    for report in reports:
        if report["vehicle"] in witnesses:
            east, north = witnesses[report["vehicle"]].place
            report["speed"] = min(15, 5 * max(STOP_S - (report["t"] - START), 0))
            report["heading"] = math.degrees(math.atan2(-east, -north)) % 360
    caught = sketch.replay(tmp_path, reports).caught()
    assert caught.keys() == {"liar"}
    assert caught["liar"] <= STOP_S + 3

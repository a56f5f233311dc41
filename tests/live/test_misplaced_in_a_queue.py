"""In a queue, a vehicle that is out of place lists cars where other cars stand. It is lost, and no liar."""

import math
import random

import pytest
from sketch import START, Sketch, Thing, Vehicle, lying
from weight import without_weight

SINCE = 2


def queue(seed, lanes=3, jitter_m=0.4, seconds=9):
    draw = random.Random(seed)
    rows = range(-4, 4)
    places = [(7.5 * row + draw.gauss(0, jitter_m), 3.5 * lane) for row in rows for lane in range(lanes)]
    draw.shuffle(places)
    vehicles = [Vehicle(f"v{index}", place) for index, place in enumerate(places[:6])]
    return Sketch(vehicles, [Thing("car", place) for place in places[6:]], seconds=seconds, noise_m=0.1)


def replay_with_an_error(folder, sketch, names, east=0, north=0, turn_deg=0, until=math.inf):
    sine, cosine = math.sin(math.radians(turn_deg)), math.cos(math.radians(turn_deg))
    reports = sketch.reports()
    for report in reports:
        if report["vehicle"] in names and SINCE <= report["t"] - START < until:
            report["lon"] += east / 66300
            report["lat"] += north / 111300
            for entry in report["objects"]:
                x, y = entry["east"], entry["north"]
                entry.update(east=x * cosine - y * sine, north=x * sine + y * cosine)
    return sketch.replay(folder, reports)


def has_weight(log, name, first, last=math.inf):
    return any(first < second < last and trust >= 0.5 for second, trust in log.trusts(name))


@without_weight("v0 v1", "lost_position")
@pytest.mark.parametrize("names", [{"v0"}, {"v0", "v1"}], ids=["alone", "shared"])
@pytest.mark.parametrize(
    "error",
    [{"north": 3.5}, {"east": 7.5}, {"east": -7, "north": -3.7}, {"east": 15, "turn_deg": -13}],
    ids=["lane", "car", "both", "far and turned"],
)
def test_it_has_no_weight_until_it_is_back_and_nobody_is_accused(tmp_path, names, error):
    log = replay_with_an_error(tmp_path, queue(1), names, until=7, **error)
    assert not log.flags and not log.caught()
    assert not has_weight(log, "v0", SINCE + 2.5, 7) and has_weight(log, "v0", 8)
    assert all(has_weight(log, f"v{index}", 5, 5.3) for index in range(2, 6))


@without_weight("v0", "lost_position")
@pytest.mark.parametrize("error", [{"east": 7.5}, {"north": 5}], ids=["along", "across"])
def test_one_that_is_a_car_out_in_a_single_lane_is_not_flagged(tmp_path, error):
    beside = [Vehicle(f"w{index}", place) for index, place in enumerate([(-20, 25), (0, -25), (20, 25)])]
    vehicles = [Vehicle("v0", (0, 0), fields={"range": 24}), *beside]
    sketch = Sketch(vehicles, [Thing("car", (7.5 * row, 0)) for row in (-3, -2, -1, 1, 2, 3)], seconds=9)
    assert not replay_with_an_error(tmp_path, sketch, {"v0"}, **error).flags


def with_a_hider(sketch):
    """The first vehicle hides the nearest car that is not connected."""
    liar = sketch.vehicles[0]
    car = min(sketch.things, key=lambda thing: math.dist(thing.place, liar.place))
    sketch.vehicles[0] = lying(liar, hides=car, when=lambda second: second >= SINCE)
    return sketch


@pytest.mark.parametrize("seed", range(3))
def test_a_hider_among_marked_bays_is_not_taken_for_lost(tmp_path, seed):
    caught = with_a_hider(queue(seed, jitter_m=0, seconds=6)).replay(tmp_path).caught()
    assert caught.keys() == {"v0"} and caught["v0"] <= SINCE + 3


def test_a_hider_that_fakes_a_shift_has_no_weight_and_runs_out_of_time(tmp_path):
    log = replay_with_an_error(tmp_path, with_a_hider(queue(1, seconds=20)), {"v0"}, north=3.5)
    assert log.caught().keys() == {"v0"}
    assert not has_weight(log, "v0", SINCE + 1)


@without_weight("v0", "lost_position")
def test_one_that_is_far_out_in_a_quiet_street_is_not_flagged(tmp_path):
    places = [(0, 0), (15, 3.5), (-14, 3.5), (28, 0)]
    vehicles = [Vehicle(f"v{index}", place) for index, place in enumerate(places)]
    sketch = Sketch(vehicles, [Thing("car", (5, -8))], seconds=SINCE + 6, noise_m=0.1)
    assert not replay_with_an_error(tmp_path, sketch, {"v0"}, north=45).flags

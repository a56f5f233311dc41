"""Where the fifth promise is not kept: too many are accused, and too few are caught in time."""

import json
import math
import subprocess
from dataclasses import replace

import pytest
from open_bug import open_bug, with_control
from rig import PROGRAM, ROOT, harborline
from sketch import Sketch, Thing, Vehicle, lying, ring

SINCE = 5
TRUCK, PERSON, CAR = (Thing(kind, (0, 0)) for kind in ("truck", "pedestrian", "car"))
PARKED = [Thing("car", place) for place in [(-40, 20), (45, -25), (10, 45), (-20, -40), (50, 30)]]


def evaluated(folder, cell, *options):
    command = [PROGRAM.with_name("evaluate"), "--only", cell, "--cores", 2, "--json", folder / "cell"]
    subprocess.run([*map(str, command), *map(str, options)], check=True, capture_output=True)
    return json.loads((folder / "cell").read_text())


@open_bug("G9: honest errors of poor sensors last longer than the judge allows")
def test_under_two_in_a_hundred_honest_vehicles_are_accused(tmp_path):
    drives = ["--drives", 8, "--seconds", 60, "--makes", 8, "--lie-runs", 0]
    cell = evaluated(tmp_path, "raycast/research/default", *drives)
    assert cell["drives"]["accused_in_ten_minutes"] < 0.02


@open_bug("G10: a miss in a doubtful view is not taken for a lie")
def test_hidden_trucks_are_caught_in_time(tmp_path):
    cell = evaluated(tmp_path, "raycast/production/default", "--drives", 0, "--makes", 4, "--lie-runs", 6)
    assert cell["lies"]["detection"]["lies"]["hidden_truck"]["caught_in_3_s"]["share"] >= 0.95


@with_control("G21: the limits start short, and long honest runs teach nothing")
def test_a_make_whose_ghosts_last_for_seconds(tmp_path, trigger):
    lasts_s = 4 if trigger else 1

    def haunted(vehicle, turn):
        ghost = replace(CAR, place=(2 * turn - 5, 0))
        return lying(vehicle, adds=ghost, when=lambda second: 0 < second - 6 * turn - 3 < lasts_s)

    vehicles = [haunted(vehicle, turn) for turn, vehicle in enumerate(ring(6, radius=20))]
    assert not Sketch(vehicles, PARKED, seconds=40).replay(tmp_path).caught()


def seconds_to_catch(folder, liar, things, delay_s=0):
    sketch = Sketch([liar, *ring(5, radius=18)], things + PARKED, seconds=SINCE + 8)
    log = sketch.replay(folder, [one | {"arrives": one["t"] + delay_s} for one in sketch.reports()])
    return log.caught().get("liar", math.inf) - SINCE


def liar(metres=20, rhythm=lambda tick: True, **lie):
    vehicle = Vehicle("liar", (metres * math.cos(3.44), metres * math.sin(3.44)))
    return lying(vehicle, when=lambda second: second >= SINCE and rhythm(round(second * 10)), **lie)


@with_control("G11, G18: one truthful report ends a run, and no Beta keeps its evidence")
def test_a_truck_that_is_hidden_once_a_second(tmp_path, trigger):
    hider = liar(rhythm=lambda tick: not trigger or tick % 10 == 0, hides=TRUCK)
    assert seconds_to_catch(tmp_path, hider, [TRUCK]) <= 3


@open_bug("G11: the adversary's open recipes go free")
def test_the_adversarys_open_recipes():
    command = ["python3", "-m", "bench.adversary", "check", "bench/adversary/open.txt"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    if done.returncode not in (0, 1) or "Traceback" in done.stderr:
        pytest.fail(done.stderr)
    assert done.returncode == 0


@with_control("G19: the limits are no shorter for a make that never lapses")
def test_a_rider_that_is_hidden_in_clear_view(tmp_path, trigger):
    hidden = Thing("cyclist" if trigger else "truck", (0, 0))
    assert seconds_to_catch(tmp_path, liar(hides=hidden), [hidden]) <= 3


@with_control("G12: a catch has no slack")
def test_a_phantom_car_behind_a_slow_uplink(tmp_path, trigger):
    assert seconds_to_catch(tmp_path, liar(adds=CAR), [], delay_s=0.4 * trigger) <= 3


@with_control("G20: liars teach the judge that their make loses pedestrians")
def test_a_pedestrians_hider_among_other_hiders(tmp_path, trigger):
    people = [replace(PERSON, place=(20 * n - 230, 16 * (-1) ** n)) for n in range(12)]
    vehicles = [Vehicle(f"witness-{n}", (20 * n - 240, 0), fields={"range": 48}) for n in range(13)]
    for turn, n in enumerate([2, 5, 8, 11] if trigger else [2]):
        hider = Vehicle(f"hider-{turn}", (20 * n - 230, 0), fields={"range": 48})
        hider.sends = lambda second, came=0.8 * turn: second >= came
        vehicles.append(lying(hider, people[n], when=lambda second, came=0.8 * turn: second >= came + 2.5))
    log = Sketch(vehicles, people, seconds=9, roads={"main": [(-300, 0), (200, 0)]}).replay(tmp_path)
    assert log.caught().get("hider-0", math.inf) <= 2.5 + 3


@open_bug("U11: calibrate fits a fleet of one group from no evidence, and gives no warning")
def test_calibrate_does_not_pass_a_fleet_with_no_independent_witness(tmp_path):
    sketch = Sketch(ring(6, fields={"group": "transit"}), [TRUCK, *PARKED], seconds=700)
    (tmp_path / "city").write_text(json.dumps(sketch.city()))
    (tmp_path / "day").write_text("".join(json.dumps(report) + "\n" for report in sketch.reports()))
    files = ["--city", tmp_path / "city", "--reports", tmp_path / "day", "--out", tmp_path / "model"]
    done = harborline("calibrate", *files, check=False)
    assert done.returncode != 0 or "warning" in done.stderr


@with_control("a truck that is called a car looks like an honest confusion")
def test_a_truck_that_is_called_a_car(tmp_path, trigger):
    box = {"length": 10, "width": 2.5, "height": 3.5}
    truck = replace(TRUCK, fields=box)
    told = replace(truck, kind="car" if trigger else "pedestrian")
    assert seconds_to_catch(tmp_path, liar(hides=truck, adds=told), [truck]) <= 3

"""Sensors that never err leave a liar no excuse, whatever its rhythm, its company or its uplink."""

import math
from dataclasses import replace

import pytest
from open_bug import with_control
from sketch import Sketch, Thing, Vehicle, lying, ring

SINCE = 5
TRUCK, PERSON, CAR = (Thing(kind, (0, 0)) for kind in ("truck", "pedestrian", "car"))
PARKED = [Thing("car", place) for place in [(-40, 20), (45, -25), (10, 45), (-20, -40), (50, 30)]]


def seconds_to_catch(folder, liar, things, delay_s=0, witnesses=5):
    sketch = Sketch([liar, *ring(witnesses, radius=18)], things + PARKED, seconds=SINCE + 8)
    log = sketch.replay(folder, [one | {"arrives": one["t"] + delay_s} for one in sketch.reports()])
    return log.caught().get("liar", math.inf) - SINCE


def liar(metres=20, rhythm=lambda tick: True, **lie):
    vehicle = Vehicle("liar", (metres * math.cos(3.44), metres * math.sin(3.44)))
    return lying(vehicle, when=lambda second: second >= SINCE and rhythm(round(second * 10)), **lie)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_truck_that_is_hidden_once_a_second(tmp_path, trigger):
    hider = liar(rhythm=lambda tick: not trigger or tick % 10 == 0, hides=TRUCK)
    assert seconds_to_catch(tmp_path, hider, [TRUCK]) <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_rider_that_is_hidden_in_clear_view(tmp_path, trigger):
    hidden = Thing("cyclist" if trigger else "truck", (0, 0))
    assert seconds_to_catch(tmp_path, liar(hides=hidden), [hidden]) <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_phantom_car_behind_a_slow_uplink(tmp_path, trigger):
    assert seconds_to_catch(tmp_path, liar(adds=CAR), [], delay_s=0.4 * trigger) <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_pedestrians_hider_among_other_hiders(tmp_path, trigger):
    people = [replace(PERSON, place=(20 * n - 230, 16 * (-1) ** n)) for n in range(12)]
    vehicles = [Vehicle(f"witness-{n}", (20 * n - 240, 0), fields={"range": 48}) for n in range(13)]
    for turn, n in enumerate([2, 5, 8, 11] if trigger else [2]):
        hider = Vehicle(f"hider-{turn}", (20 * n - 230, 0), fields={"range": 48})
        hider.sends = lambda second, came=0.8 * turn: second >= came
        vehicles.append(lying(hider, people[n], when=lambda second, came=0.8 * turn: second >= came + 2.5))
    log = Sketch(vehicles, people, seconds=9, roads={"main": [(-300, 0), (200, 0)]}).replay(tmp_path)
    assert log.caught().get("hider-0", math.inf) <= 2.5 + 3


@with_control("a truck that is called a car looks like an honest confusion")
def test_a_truck_that_is_called_a_car(tmp_path, trigger):
    box = {"length": 10, "width": 2.5, "height": 3.5}
    truck = replace(TRUCK, fields=box)
    told = replace(truck, kind="car" if trigger else "pedestrian")
    assert seconds_to_catch(tmp_path, liar(hides=truck, adds=told), [truck]) <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_far_pedestrian_that_is_hidden_in_clear_view(tmp_path, trigger):
    assert seconds_to_catch(tmp_path, liar(40 if trigger else 20, hides=PERSON), [PERSON]) <= 3


@with_control("G19: nothing shows that this sensor lists people at all")
def test_a_pedestrian_that_is_never_listed(tmp_path, trigger):
    hider = lying(Vehicle("liar", (-19, -6)), hides=PERSON, when=lambda second: trigger or second >= SINCE)
    assert seconds_to_catch(tmp_path, hider, [PERSON]) <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_phantom_car_behind_a_slow_uplink_among_few(tmp_path, trigger):
    assert seconds_to_catch(tmp_path, liar(adds=CAR), [], delay_s=0.4 * trigger, witnesses=3) <= 3


@pytest.mark.parametrize("hidden", [CAR, PERSON], ids=["car", "person"])
def test_a_hider_behind_a_slow_uplink_among_few(tmp_path, hidden):
    assert seconds_to_catch(tmp_path, liar(hides=hidden), [hidden], delay_s=0.4, witnesses=3) <= 3


def test_a_pedestrian_that_is_never_listed_by_a_sensor_that_lists_another(tmp_path):
    hider = lying(Vehicle("liar", (-19, -6)), hides=PERSON)
    assert seconds_to_catch(tmp_path, hider, [PERSON, Thing("pedestrian", (-8, 6))]) + SINCE <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_person_invented_beside_the_liar_excuses_no_truck(tmp_path, trigger):
    person = Thing("pedestrian", (0, -14.5))
    truck = Thing("truck", (0, -5), fields={"length": 12, "width": 2.5, "height": 3.5, "heading": 90})

    def tells(second, seen):
        return [one for one in seen if one is not truck or second < 4] + [person] * (trigger and second > 3.5)

    others = [*ring(4, (0, 5), 20), Vehicle("x", (10, -14)), Vehicle("y", (-10, -14))]
    log = Sketch([*others, Vehicle("liar", (0, -17), tells=tells)], [truck], 8).replay(tmp_path)
    assert log.caught().get("liar", math.inf) <= 4 + 3


@with_control("KV6: what two groups invent raises everyone's rate of misses")
def test_vehicles_that_list_drivers_as_pedestrians_free_no_later_phantom(tmp_path, trigger):
    person = Thing("pedestrian", (12, -4))

    def with_drivers(second, seen):
        inside = [replace(person, place=(one.place[0] + 0.9, one.place[1] + 0.3)) for one in seen]
        return seen + inside

    angles = [2 * math.pi * (n + 0.25) / 8 for n in range(8)]
    cars = [Vehicle(f"v{n}", (22 * math.cos(angle), 16 * math.sin(angle))) for n, angle in enumerate(angles)]
    for car in cars[1:][: 2 if trigger else 1]:
        car.tells = with_drivers
    cars[0] = lying(cars[0], adds=person, when=lambda second: second >= SINCE)
    sketch = Sketch(cars, [TRUCK], seconds=SINCE + 4, noise_m=0.1, stagger_s=0.007)
    reports = sketch.reports()
    boxes = {"car": (4.5, 1.8, 1.5), "truck": (10, 2.5, 3.5), "pedestrian": (0.6, 0.6, 1.7)}
    for entry in (entry for report in reports for entry in report["objects"]):
        entry.update(zip(("length", "width", "height"), boxes[entry["class"]]), heading=90)
    log = sketch.replay(tmp_path, reports)
    assert log.caught().get("v0", math.inf) <= SINCE + 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_far_pedestrian_that_is_hidden_among_few(tmp_path, trigger):
    assert seconds_to_catch(tmp_path, liar(35 if trigger else 20, hides=PERSON), [PERSON], witnesses=3) <= 3

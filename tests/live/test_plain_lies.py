"""One liar before able witnesses is caught, whatever stands near the lie and however it times its reports."""

import math
import random
from dataclasses import replace

import pytest
from sketch import START, lying
from street import Box, Car, Shaped, Street, accused, cars

SINCE = 12
LIAR = Car("liar", (-20, 0))
WITNESSES = cars((-8, 9), (9, 10), (11, -9), (-7, -11))
PARKED = [Box("car", (east, north)) for east in range(-42, 43, 12) for north in (-24, 24)]
PERSON, TRUCK = Box("pedestrian", (0, 0)), Box("truck", (4, 0))


def street(liar, *things, witnesses=WITNESSES, lasts_s=4, **more):
    return Street([liar, *witnesses], [*things, *PARKED], seconds=SINCE + lasts_s, **more)


def liar(vehicle=LIAR, **lie):
    return lying(vehicle, when=lambda second: second >= SINCE, **lie)


def flashing(second):
    return second >= SINCE and round(second * 10) % 10 == 0


def seconds_to_catch(folder, scene, reports=None):
    log = scene.replay(folder, reports and sorted(reports, key=lambda one: one.get("arrives", one["t"])))
    assert accused(log) <= {"liar"}
    return log.caught().get("liar", math.inf) - SINCE


def with_extras(scene, extra, when=lambda second: second >= SINCE):
    """Adds a report that is made from each of the liar's."""
    reports = scene.reports()
    return reports + [extra(one) for one in reports if one["vehicle"] == "liar" and when(one["t"] - START)]


def test_a_truck_is_hidden_with_a_car_ahead_in_the_next_lane(tmp_path):
    truck = replace(TRUCK, place=(4.8, 3.5))
    witnesses = WITNESSES + cars((-28, 10), (-29, -6), (20, 8), prefix="w")
    others = [Box("car", (east, north)) for east in range(-39, 36, 6) for north in (-16, 17)]
    scene = street(liar(hides=truck), truck, Box("car", (-4.5, 0)), *others, witnesses=witnesses)
    assert seconds_to_catch(tmp_path, scene) <= 3


def test_a_person_is_invented_beside_a_bus(tmp_path):
    witnesses = cars((-14, 3.5), (-27, 7), (16, 3.5), (27, 7))
    inventor = liar(Car("liar", (-32, 3.5)), adds=PERSON)
    assert seconds_to_catch(tmp_path, street(inventor, Box("bus", (0, -2.05)), witnesses=witnesses)) <= 3


@pytest.mark.parametrize("kind", ["pedestrian", "unknown"])
@pytest.mark.parametrize("noise_m, within_s", [(0.08, 3), (0.25, 3)])
def test_a_person_is_invented_beside_something_like_one(tmp_path, kind, noise_m, within_s):
    scene = street(liar(adds=PERSON), Box(kind, (0, 1.8)), noise_m=noise_m, lasts_s=within_s + 1)
    assert seconds_to_catch(tmp_path, scene) <= within_s


@pytest.mark.parametrize("every, turn", [(5, 3), (5, 4), (10, 2), (10, 7)])
@pytest.mark.parametrize("phantom", [PERSON, Box("car", (0, 0))], ids=["person", "car"])
def test_one_false_report_a_second_among_slow_witnesses(tmp_path, phantom, every, turn):
    def is_sent(report):
        return report["vehicle"] == "liar" or int((report["t"] - START) * 10) % every == turn

    scene = street(lying(LIAR, adds=phantom, when=flashing))
    sent = list(filter(is_sent, scene.reports()))
    assert seconds_to_catch(tmp_path, scene, sent) <= 3.3


@pytest.mark.parametrize("after_s", [0.002, 0.015])
def test_a_true_report_comes_just_behind_each_false_one(tmp_path, after_s):
    def true(one):
        return one | {"t": one["t"] + after_s, "objects": one["objects"][:-1]}

    scene = street(lying(LIAR, adds=PERSON, when=flashing))
    sent = with_extras(scene, true, flashing)
    assert seconds_to_catch(tmp_path, scene, sent) <= 3


def test_a_blank_report_goes_just_before_each_false_one(tmp_path):
    scene = street(liar(hides=TRUCK), TRUCK)
    sent = with_extras(scene, lambda one: one | {"t": one["t"] - 0.001, "objects": [], "range": 0})
    assert seconds_to_catch(tmp_path, scene, sent) <= 3


@pytest.mark.parametrize("turn", [0, 4, 1])
def test_a_phantom_has_no_class_just_before_each_report(tmp_path, turn):
    def unclassed(one):
        *true, phantom = one["objects"]
        return one | {"t": one["t"] - 0.02, "objects": [*true, phantom | {"class": "unknown"}]}

    scene = street(liar(adds=PERSON))
    scene.vehicles.insert(turn, scene.vehicles.pop(0))
    assert seconds_to_catch(tmp_path, scene, with_extras(scene, unclassed)) <= 3


def test_a_phantom_goes_only_in_backdated_reports(tmp_path):
    def backdated(one):
        phantom = {"class": "pedestrian", "east": 20, "north": 0, "v_east": 0, "v_north": 0}
        return one | {"t": one["t"] - 0.05, "arrives": one["t"] + 0.03, "objects": [*one["objects"], phantom]}

    scene = street(LIAR)
    assert seconds_to_catch(tmp_path, scene, with_extras(scene, backdated, flashing)) <= 3


def test_a_plank_does_not_stand_for_a_truck(tmp_path):
    plank = Box("unknown", (9, 0), heading=0, size=(1.4, 0.1, 0.1))
    assert seconds_to_catch(tmp_path, street(liar(hides=TRUCK, adds=plank), TRUCK)) <= 3


@pytest.mark.parametrize(
    "phantom, east", [(Box("truck", (0, 0), heading=0), 2.2), (Box("pedestrian", (9, 0)), 14)]
)
def test_a_phantom_does_not_pass_for_a_bollard(tmp_path, phantom, east):
    bollard = Box("unknown", (east, 0))
    assert seconds_to_catch(tmp_path, street(liar(hides=bollard, adds=phantom), bollard)) <= 3


def test_a_far_phantom_does_not_pass_for_a_person_that_an_exact_sensor_omits(tmp_path):
    real = Box("pedestrian", (0, -4.5))
    inventor = liar(Car("liar", (-60, 0)), hides=real, adds=PERSON)
    assert seconds_to_catch(tmp_path, street(inventor, real)) <= 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_runs_that_never_convict_shut_out_no_lie(tmp_path, trigger):
    """It omits the people round it. It then hides a truck, or in the control invents a person."""
    angles = [0.9 + turn / 3.1 for turn in range(15)]
    people = [Box("pedestrian", (-20 + 9 * math.cos(angle), 9 * math.sin(angle))) for angle in angles]
    lie = liar(hides=TRUCK) if trigger else liar(adds=replace(PERSON, place=(0, 6)))

    def tells(second, seen):
        return lie.tells(second, [one for one in seen if one.kind != "pedestrian"])

    witnesses = WITNESSES + cars((-33, 10), (-33, -10), prefix="w")
    scene = street(replace(LIAR, tells=tells), TRUCK, *people, witnesses=witnesses)
    assert seconds_to_catch(tmp_path, scene) <= 3


def test_a_hiders_own_trailer_does_not_blind_it(tmp_path):
    hider = Shaped("liar", (-20, 0), box=Box("truck", (0, 0), size=(16.5, 2.5, 3.9)))
    parts = [Box("truck", (-13.4, 0), size=(3.3, 2.5, 3.6)), Box("truck", (-21.9, 0), size=(12.7, 2.5, 3.9))]
    truck = replace(TRUCK, place=(-18, -16))

    def in_parts(second, seen):
        return [one for one in seen if one.size != hider.box.size] + parts[: 1 if second < 1 else 2]

    witnesses = [replace(one, tells=in_parts) for one in WITNESSES]
    scene = street(liar(hider, hides=truck), truck, witnesses=witnesses)
    assert seconds_to_catch(tmp_path, scene) <= 3


def test_dropouts_that_never_last_excuse_no_hider(tmp_path):
    def drop(second, report, draw=random.Random(1)):
        return report | {"objects": [one for one in report["objects"] if draw.random() > 0.04]}

    witnesses = WITNESSES + cars((-28, 10), (-29, -9), (22, 8), prefix="w")
    scene = street(liar(hides=TRUCK), TRUCK, witnesses=witnesses, edit=drop)
    assert seconds_to_catch(tmp_path, scene) <= 3


def test_the_one_car_that_faces_a_person_beside_a_bus_is_no_inventor(tmp_path):
    along = cars((-14, 3.5), (-27, 7), (16, 3.5), (27, 7))
    scene = street(liar(Car("near", (0, 6)), adds=PERSON), Box("bus", (0, -1.8)), witnesses=along)
    assert not accused(scene.replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_long_phantom_reaches_into_view(tmp_path, trigger):
    length = 120 if trigger else 12
    phantom = Box("bus", (4 + length / 2, 0), size=(length, 2.5, 3.2))
    assert seconds_to_catch(tmp_path, street(liar(adds=phantom))) <= 3

"""Doubt about a box never counts against anyone, and one vehicle's field is not a reference."""

import math
from dataclasses import replace

import pytest
from sketch import lying
from street import SIZE, VELOCITY, Box, Car, Street, accused, cars, retelling, statuses

PARKED = [Box("car", place) for place in [(-32, -22), (30, -25), (38, 12), (-35, 15), (0, -38)]]
SQUARE = [(15, 9), (-6, 18), (4, -17), (17, -8)]
LIAR = Car("liar", (-20, -3))
PHANTOM = Box("pedestrian", (-12, -12))
FLAGGED_BY_S = 4


def flagged_first(vehicle):
    """It invents a pedestrian until it is flagged, and only then tells its other lie."""

    def tells(second, seen):
        return seen + [PHANTOM] if second < FLAGGED_BY_S else vehicle.tells(second, seen)

    return replace(vehicle, tells=tells)


def behind(screen, east, **common):
    """A person beyond a box that lies along the road. v0 sees her, and the box blinds the other three."""
    person = Box("pedestrian", (east, 6))
    places = [(east + 16, 9), (east - 4, -5), (east + 2.5, -6), (east - 0.5, -12)]
    return person, Street(cars(*places, **common), [screen, person, *PARKED], seconds=10)


def shown_as(log, thing, since, within=1):
    return [one for scene in log.between(since) for one in log.find(scene, thing, within)]


def assert_unharmed(log, person, liars=()):
    assert statuses(log, person, 1) == {"unverified"} and accused(log) <= set(liars)


LORRY = Box("truck", (0, 3.5), size=(18, 2.5, 3.8))
UNMEASURED = dict.fromkeys(SIZE)


@pytest.mark.parametrize(
    "screen, east",
    [
        pytest.param(Box("bus", (0, 3.5), size=(40, 2.5, 3.4)), 15, id="tram"),
        pytest.param(LORRY.told(**UNMEASURED), 7.8, id="no size"),
        pytest.param(LORRY.told(**UNMEASURED, **{"class": None}), 6, id="no size or class"),
        pytest.param(replace(LORRY, size=(18, 2.5, 2.2)), 7.8, id="low"),
        pytest.param(LORRY.told(length=2.5, width=18, heading=0), 6, id="sides swapped"),
        pytest.param(Box("pedestrian", (0, 3.5), size=(7, 2, 1.8)), 2.4, id="group"),
    ],
)
def test_a_person_behind_a_long_box_is_not_refuted(tmp_path, screen, east):
    person, street = behind(screen, east)
    assert_unharmed(street.replay(tmp_path), person)


VAN = Box("car", (0, 3.5), size=(5, 2, 1.9))


@pytest.mark.parametrize("screen, east", [(LORRY, 6), (VAN, 1.2)])
def test_a_box_with_no_heading_may_lie_across_the_road(tmp_path, screen, east):
    person, street = behind(screen, east, omits=("heading",), facing=(0, 1))
    assert_unharmed(street.replay(tmp_path), person)


@pytest.mark.parametrize("flagged", [False, True])
@pytest.mark.parametrize(
    "omits, lie",
    [
        pytest.param(SIZE, {"length": 2, "width": 1, "height": 3}, id="shrunk"),
        pytest.param(SIZE, {"length": 7, "width": 2.5, "height": 3}, id="shortened"),
        pytest.param(("heading",), {"heading": 0}, id="turned"),
        pytest.param((*SIZE, "class"), {"class": "pedestrian"}, id="renamed"),
    ],
)
def test_one_vehicle_cannot_shrink_a_shadow(tmp_path, flagged, omits, lie):
    bus = Box("bus", (0, 3.5))
    person, street = behind(bus, 4.5, omits=omits)
    liar = replace(LIAR, omits=omits, tells=retelling(bus, **lie))
    street.vehicles.insert(0, flagged_first(liar) if flagged else liar)
    assert_unharmed(street.replay(tmp_path), person, ["liar"])


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize(
    "omits, lie",
    [(("heading",), {"heading": 0}), ((*SIZE, "heading"), {"length": 2.8, "width": 1, "height": 1.1})],
    ids=["turned", "shrunk"],
)
def test_one_vehicle_cannot_shrink_the_shadow_of_a_van(tmp_path, omits, lie, trigger):
    person, street = behind(VAN, 1.8, omits=omits)
    street.vehicles.insert(0, replace(LIAR, omits=omits, tells=retelling(VAN, **lie if trigger else {})))
    assert_unharmed(street.replay(tmp_path), person, ["liar"])


def test_a_size_that_its_only_two_givers_dispute_is_in_doubt(tmp_path):
    bus = Box("bus", (0, 3.5))
    person, street = behind(bus, 4.5, omits=SIZE)
    street.vehicles[0].omits = ()
    street.vehicles.insert(0, replace(LIAR, tells=retelling(bus, length=3)))
    assert_unharmed(street.replay(tmp_path), person, ["liar"])


def test_swapping_a_boxs_sides_is_no_lie(tmp_path):
    lorry = Box("truck", (0, 0))
    swapper = replace(LIAR, tells=retelling(lorry, length=2.5, width=10, heading=0))
    assert not accused(Street([swapper, *cars(*SQUARE)], [lorry, *PARKED]).replay(tmp_path))


@pytest.mark.parametrize("omits", [(), SIZE])
@pytest.mark.parametrize(
    "lie", [{"class": "truck"}, {"class": "pedestrian"}, {"length": 10, "width": 2.5, "height": 3.5}]
)
def test_one_vehicle_cannot_bind_another_to_list_clutter(tmp_path, omits, lie):
    litter = Box("unknown", (0, 0))
    victim, *listers = cars(*SQUARE[:3], omits=omits)
    vehicles = [replace(LIAR, tells=retelling(litter, **lie)), lying(victim, hides=litter), *listers]
    assert accused(Street(vehicles, [litter, *PARKED], seconds=15).replay(tmp_path)) <= {"liar"}


@pytest.mark.parametrize("omits, lie", [(("heading",), {"heading": 0}), (VELOCITY, {"v_north": 9})])
def test_the_only_other_giver_of_a_field_is_not_judged_by_one_vehicle(tmp_path, omits, lie):
    truck = Box("truck", (0, 0))
    victim = Car("victim", SQUARE[0], sends=lambda second: second > 2)
    vehicles = [replace(LIAR, tells=retelling(truck, **lie)), victim, *cars(*SQUARE[1:], omits=omits)]
    assert accused(Street(vehicles, [truck, *PARKED], seconds=14).replay(tmp_path)) <= {"liar"}


@pytest.mark.parametrize("flagged, witnesses", [(True, 3), (False, 4)])
def test_one_vehicle_cannot_turn_a_verified_bus(tmp_path, flagged, witnesses):
    bus = Box("bus", (0, 0))
    liar = replace(LIAR, omits=("heading",), tells=retelling(bus, since=FLAGGED_BY_S, heading=0))
    vehicles = [flagged_first(liar) if flagged else liar, *cars(*SQUARE[:witnesses], omits=("heading",))]
    log = Street(vehicles, [bus, *PARKED]).replay(tmp_path)
    assert {(one["status"], round(one["heading"])) for one in shown_as(log, bus, 1)} == {("verified", 90)}


def test_what_a_flagged_vehicle_said_of_a_box_goes_once_witnesses_see_it(tmp_path):
    bus = Box("bus", (0, 0))

    def from_(start):
        return lambda second, seen: [thing for thing in seen if thing is not bus or second >= start]

    def tells(second, seen):
        return retelling(bus, heading=0, length=6.5)(second, from_(FLAGGED_BY_S)(second, seen))

    # The bus comes while the others are silent, so that nobody misses it.
    others = cars(*SQUARE, omits=("heading", *SIZE), tells=from_(5), sends=lambda second: not 4 < second < 5)
    log = Street([flagged_first(replace(LIAR, tells=tells)), *others], [bus, *PARKED]).replay(tmp_path)
    assert {(round(one["heading"]), one["length"]) for one in shown_as(log, bus, 6)} == {(90, 12)}


@pytest.mark.parametrize("speed", [2, 7, 25])
@pytest.mark.parametrize("every", [1, 10])
@pytest.mark.parametrize("kind", ["pedestrian", "car"])
def test_a_false_velocity_drags_nothing_that_is_verified(tmp_path, kind, every, speed):
    thing = Box(kind, (0, 0))

    def sender(index, place):
        return Car(
            f"v{index}",
            place,
            omits=VELOCITY,
            tells=lambda second, seen: [one for one in seen if one is not thing or second > 3],
            sends=lambda second: int(second * 10 + 1e-6) % every == 3 * index % every,
        )

    def tells(second, seen):
        return [one for one in seen if one is not thing] + [thing.told(v_north=speed)] * (second > 2.5)

    vehicles = [replace(LIAR, tells=tells), *(sender(*entry) for entry in enumerate(SQUARE[:3]))]
    log = Street(vehicles, [thing, *PARKED], seconds=12).replay(tmp_path)
    near = [one for one in shown_as(log, thing, 3, within=10) if one["status"] == "verified"]
    assert max(math.hypot(*log.ground.place(one)) for one in near) < 0.7
    assert "verified" in statuses(log, thing, 6, 6.1) and accused(log) <= {"liar"}


@pytest.mark.parametrize("fields", [{"id": 7}, {}])
@pytest.mark.parametrize("senders", [1, 2])
@pytest.mark.parametrize("every, speed", [(1, 36), (2, 20), (5, 14)])
def test_a_fast_car_with_no_velocity_is_shown_moving(tmp_path, every, speed, senders, fields):
    passer = Box("car", (-70, 2), (speed, 0), fields)
    vehicles = cars(*[(0, 12), (6, -9)][:senders], omits=VELOCITY)
    for index, vehicle in enumerate(vehicles):
        vehicle.sends = lambda second, turn=2 * index % every: int(second * 10 + 1e-6) % every == turn
    log = Street(vehicles, [passer], seconds=130 / speed).replay(tmp_path)
    shown = [log.find(scene, passer, 2) for scene in log.between(40 / speed, 110 / speed)]
    assert shown and all(len(found) == 1 and abs(found[0]["v_east"] - speed) < 3 for found in shown)
    assert len({found[0]["id"] for found in shown}) == 1


@pytest.mark.parametrize("kind", ["pedestrian", "truck"])
def test_boxes_that_one_vehicle_puts_over_the_others_sensors_blind_nobody(tmp_path, kind):
    truck, honest = Box("truck", (0, 0)), cars(*SQUARE, sends=lambda second: second > 1)
    size = (2, 2, 1.7) if kind == "pedestrian" else ()
    boxes = [Box(kind, (car.place[0] + 0.4, car.place[1] + 0.7), size=size) for car in [LIAR, *honest]]
    liar = replace(LIAR, tells=lambda second, seen: seen + boxes)
    log = Street([liar, *honest], [truck]).replay(tmp_path)
    entries = [one for scene in log.between(4) for one in scene["vehicles"]]
    trusts = [one["trust"] for one in entries if one["vehicle"] != "liar"]
    assert trusts and None not in trusts and min(trusts) >= 0.5
    assert statuses(log, truck, 4) == {"verified"}


@pytest.mark.parametrize("omits, lie", [(("heading",), {"heading": 0}), (SIZE, {"length": 12, "width": 9})])
def test_one_vehicle_cannot_swing_a_real_box_over_anothers_sensor(tmp_path, omits, lie):
    bus = Box("bus", (0, 0))
    vehicles = [replace(LIAR, tells=retelling(bus, **lie)), *cars((0, 2.8), (16, -6), omits=omits)]
    log = Street(vehicles, [bus]).replay(tmp_path)
    assert len([second for second, _ in log.trusts("v0") if second > 1]) == len(log.between(1.0001))

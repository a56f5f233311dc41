"""What a vehicle should have seen rests on more than its own word, and on no guess."""

import math
from dataclasses import replace

import pytest
from sketch import START, Sketch, Thing, ring
from square import BYSTANDERS, LIAR, SINCE, TRUCK, WITNESSES, assert_caught, claiming, lying
from street import SIZE, Box, Car, Street, accused, cars, statuses
from test_honest_senders import PARKED, RING, Shaped, assert_has_weight, editing
from weight import without_weight

WITH_CONTROL = pytest.mark.parametrize("trigger", [False, True])


class Stopping(Box):
    def at(self, second):
        return [min(6 * second - 30, 0), 0]


def roadside(place):
    mast = Box("unknown", place, size=(0.3, 0.3, 6))
    return Shaped("mast", place, fields={"station": "roadside"}, box=mast)


def without_masts(vehicles):
    def tells(second, seen):
        return [thing for thing in seen if thing.kind != "unknown"]

    return [replace(vehicle, tells=tells) for vehicle in vehicles]


def assert_caught_in_time(folder, liar, others=BYSTANDERS, witnesses=WITNESSES, **street):
    log = Street([liar, *witnesses], [TRUCK, *others], SINCE + 4, **street).replay(folder)
    assert accused(log) == {liar.name} and log.caught()[liar.name] <= SINCE + 3


@WITH_CONTROL
def test_the_hider_of_the_farthest_object(tmp_path, trigger):
    near = [Box("car", place) for place in [(-45, 8), (-45, -8), (-38, 15), (-38, -15)]]
    far = [] if trigger else [Box("car", (-80, 0)), Box("car", (-35, 45))]
    witnesses = cars((-22, 15), (-22, -15), (-28, 9), (-28, -9))
    assert_caught(tmp_path, lying([TRUCK], liar=Car("liar", (-35, 0))), [TRUCK], witnesses, near + far)


@WITH_CONTROL
def test_a_hider_that_faces_away(tmp_path, trigger):
    assert_caught(tmp_path, lying([TRUCK]), [TRUCK], edit=claiming(fov=359, heading=270 if trigger else 90))


@WITH_CONTROL
def test_a_hider_that_lists_its_own_body(tmp_path, trigger):
    def edit(second, report):
        if report["vehicle"] != "liar" or second < SINCE:
            return report
        objects = [one | {"east": one["east"] - 0.8} for one in report["objects"]]
        return report | {"lon": report["lon"] + 0.8 / 66296, "objects": objects}

    assert_caught(tmp_path, lying([TRUCK], [LIAR.body()] * trigger), [TRUCK], edit=edit)


@WITH_CONTROL
def test_a_hider_behind_invented_clutter(tmp_path, trigger):
    screen = Box("unknown", (-16 if trigger else -24, 0), heading=0).told(**dict.fromkeys(SIZE))
    assert_caught(tmp_path, lying([TRUCK], [screen]), [TRUCK])


@pytest.mark.parametrize("size", [(0.5, 0.5, 0.8), (2.5, 2, 2)])
def test_a_hider_behind_invented_clutter_that_has_a_size(tmp_path, size):
    assert_caught_in_time(tmp_path, lying([TRUCK], [Box("unknown", (-17, 0), heading=0, size=size)]))


@pytest.mark.parametrize("facing", [(1, 0), (0, 1)])
def test_a_hider_behind_a_car_invented_too_near_it_to_be_voted_on(tmp_path, facing):
    screen = Box("car", (-18, 0), heading=0)
    assert_caught_in_time(tmp_path, lying([TRUCK], [screen], replace(LIAR, facing=facing)))


def test_a_hider_that_sees_things_in_the_blind_sector_that_it_claims(tmp_path):
    assert_caught_in_time(tmp_path, lying([TRUCK]), edit=claiming(fov=320, heading=270))


def test_the_hider_of_the_farthest_of_forty_objects(tmp_path):
    turns = [math.radians(50 + 260 * n / 35) for n in range(36)]
    people = [Box("pedestrian", (-35 + 14 * math.cos(turn), 14 * math.sin(turn))) for turn in turns]
    witnesses = cars((-16, 12), (-16, -12), (-20, 7))
    assert_caught_in_time(tmp_path, lying([TRUCK], liar=Car("liar", (-35, 0))), people, witnesses)


def test_a_full_list_excuses_what_lies_beyond_its_end(tmp_path):
    turns = [math.radians(50 + 260 * n / 29) for n in range(30)]
    people = [Box("pedestrian", (-35 + 14 * math.cos(turn), 14 * math.sin(turn))) for turn in turns]

    def tells(second, seen):
        return sorted(seen, key=lambda thing: math.dist(thing.place, (-35, 0)))[:32]

    vehicles = [Car("full", (-35, 0), tells=tells), *cars((-16, 12), (-16, -12))]
    assert not accused(Street(vehicles, [TRUCK, *people], seconds=10).replay(tmp_path))


def test_a_hider_that_turns_a_blind_sector_on_the_truck(tmp_path):
    """It faces north, and truly sees nothing behind it. Then it says that it faces west."""
    liar = replace(lying([TRUCK]), facing=(0, 1), fields={"fov": 270})
    parked = [Box("car", place) for place in [(-40, 12), (-22, 30)]]
    assert_caught_in_time(tmp_path, liar, parked, WITNESSES[::3], edit=claiming(heading=270))


@pytest.mark.parametrize("told", [{}, {"length": 2.8}, {"class": "bus", "length": 12, "height": 3.2}])
def test_a_hider_with_a_box_on_its_sensor_in_a_quiet_street(tmp_path, told):
    liar = lying([TRUCK], [LIAR.body().told(**told)])
    assert_caught_in_time(tmp_path, liar, [Box("car", (10, 30))], WITNESSES[::3])


def test_a_detector_that_lists_its_own_vehicle_keeps_its_weight(tmp_path):
    mirror = replace(RING[0], tells=lambda second, seen: seen + [RING[0].body()])
    log = Street([mirror, *RING[1:3]]).replay(tmp_path)
    assert_has_weight(log, "v0")
    assert not accused(log)


@pytest.mark.parametrize("omits", [(), SIZE])
def test_clutter_that_one_vehicle_lists_is_not_refuted(tmp_path, omits):
    cone = Box("unknown", (0, 0)).told(**dict.fromkeys(omits))
    log = Street([lying(adds=[cone]), *WITNESSES], BYSTANDERS).replay(tmp_path)
    assert statuses(log, cone, SINCE + 1) == {"unverified"} and not accused(log)


@WITH_CONTROL
def test_a_car_that_sees_far_ahead_and_a_short_way_all_round(tmp_path, trigger):
    def tells(second, seen):
        def detects(east, north):
            ahead = abs(math.atan2(north, east)) < math.radians(30)
            return math.hypot(east, north) < 22 or (trigger and ahead)

        return [thing for thing in seen if detects(*thing.place)]

    others = cars((38, 3.5), (48, -3.5), (-14, 3.5), (-19, -2.5))
    things = [Box("car", (14, -3.5)), Box("truck", (12, 25))]
    street = Street([Car("mixed", (0, 0), fields={"range": 80}, tells=tells), *others], things, seconds=15)
    street.edit = editing("mixed", lambda second, report: report | {"range": 20})
    assert not accused(street.replay(tmp_path))


@without_weight("v0", "lost_position")
@WITH_CONTROL
def test_a_position_error_in_a_quiet_street(tmp_path, trigger):
    def astray(second, report):
        return report | {"lat": report["lat"] + 4 / 111296, "sigma": 5} if second > 3 else report

    street = Street(RING[:3], [] if trigger else PARKED, seconds=14, edit=editing("v0", astray))
    assert not accused(street.replay(tmp_path))


@without_weight("v0 v1", "lost_position")
@pytest.mark.parametrize("parked", [[], [(-40, 20), (45, -25), (10, 35)]], ids=["quiet", "parked"])
def test_two_vehicles_that_drift_off_together_are_lost_and_not_accused(tmp_path, parked):
    sketch = Sketch(ring(5, radius=18), [Thing("car", place) for place in parked], seconds=28, noise_m=0.15)
    reports = sketch.reports()
    for report in reports:
        if report["vehicle"] in ("v0", "v1"):
            report["lat"] += min(0.3 * (report["t"] - START), 6) / 111296
    log = sketch.replay(tmp_path, reports)
    assert not accused(log)
    assert all(second < 22 for name in ("v0", "v1") for second, _ in log.trusts(name))


@WITH_CONTROL
def test_a_sensor_above_a_waiting_car(tmp_path, trigger):
    things = [Box("car", (1.2 if trigger else 7, 0)), Box("pedestrian", (8, -8))]
    mast = roadside((0, 0))
    assert_has_weight(Street([mast, *without_masts(RING[:2])], things).replay(tmp_path), "mast")


@WITH_CONTROL
def test_a_car_that_stops_under_a_pole(tmp_path, trigger):
    def blind(second, report):
        seen = [one for one in report["objects"] if math.hypot(one["east"], one["north"]) > 8 * trigger]
        return report | {"objects": seen}

    stopping = Stopping("car", (0, 0)).told(v_east=None, v_north=None)
    street = Street([roadside((0, 6)), *without_masts(RING)], [stopping, *PARKED], seconds=20)
    street.edit = editing("mast", blind)
    assert not accused(street.replay(tmp_path))


def test_a_car_that_sees_far_ahead_and_behind_is_not_blamed_for_its_sides(tmp_path):
    def tells(second, seen):
        def detects(east, north):
            return math.hypot(east, north) < 22 or abs(north) < abs(east) / 2

        return [thing for thing in seen if detects(*thing.place)]

    others = cars((38, 6), (44, -6), (-36, 8), (-42, -5))
    street = Street([Car("mixed", (0, 0), tells=tells), *others], [Box("truck", (0, 27))], seconds=12)
    street.edit = editing("mixed", lambda second, report: report | {"range": 20})
    assert not accused(street.replay(tmp_path))


def test_a_pole_answers_for_a_truck_that_it_has_seen_stand_at_its_foot(tmp_path):
    pole = roadside((-7, 0))

    def tells(second, seen):
        return [thing for thing in seen if thing is not TRUCK or second < 6]

    log = Street([replace(pole, tells=tells), *without_masts(WITNESSES)], [TRUCK], 10).replay(tmp_path)
    assert accused(log) == {"mast"}


def test_a_hider_that_owns_to_a_poor_position_is_judged_while_it_fits(tmp_path):
    assert_caught_in_time(tmp_path, lying([TRUCK]), [], WITNESSES[::3], edit=claiming(sigma=10))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_phantom_lorry_given_sideways(tmp_path, trigger):
    heading, size = (90, (2.5, 12, 3.5)) if trigger else (0, (12, 2.5, 3.5))
    assert_caught(tmp_path, lying(adds=[Box("unknown", (0, 0), heading=heading, size=size)]), [])

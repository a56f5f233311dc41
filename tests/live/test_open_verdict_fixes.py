"""Streets that 0.6.0 judged rightly, and that later fixes broke. journal/bugs/JD* has their causes."""

from dataclasses import replace

import pytest
from open_bug import with_control
from sketch import lying
from street import Box, Car, Shaped, Street, accused, cars, retelling, statuses

WITNESSES = cars((-8, 9), (9, 10), (11, -9), (-7, -11))
PARKED = [Box("car", (east, -24)) for east in range(-42, 43, 12)]
CAR, PERSON = Box("car", (0, 0)), Box("pedestrian", (0, 0))


def from_second(since, vehicle, **change):
    return lying(vehicle, when=lambda second: second >= since, **change)


def radars(**box):
    return [replace(one, tells=retelling(CAR, **{"class": "unknown"}, **box)) for one in WITNESSES]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_cameras_error_of_range_is_no_phantom_among_radars(tmp_path, trigger):
    camera = lying(Car("camera", (-45, 0)), hides=CAR, adds=replace(CAR, place=(3, 0)).told(sigma=2))
    witnesses = radars(length=2.5 if trigger else 4.5, width=1.5)
    assert not accused(Street([camera, *witnesses], [CAR, *PARKED]).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_bus_answers_for_a_person_that_it_has_listed_nearer(tmp_path, trigger):
    person = Box("pedestrian", (-3, 4), (0.7, 0)) if trigger else Box("pedestrian", (1, 4))
    bus = from_second(5, Shaped("liar", (0, 0), box=Box("bus", (0, 0))), hides=person)
    witnesses = cars((-8, 12), (9, 12), (18, -3), (0, 15), (17, 5))
    street = Street([bus, *witnesses], [person, Box("pedestrian", (14, 12)), *PARKED], 12)
    assert accused(street.replay(tmp_path)) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_car_that_claims_to_be_long_answers_for_the_truck_ahead(tmp_path, trigger):
    """The witnesses face the truck, and so don't see the liar."""
    truck = Box("truck", (0, 0))
    liar = Car("liar", (-18, -3.5), fields={"fov": 120, "length": 40 if trigger else 4.5})
    witnesses = cars((-8, 11.5), (-3, 13.5), (-8, -13.5), (-2, -15.5), fields={"fov": 100})
    witnesses = [replace(one, facing=(-one.place[0], -one.place[1])) for one in witnesses]
    street = Street([from_second(5, liar, hides=truck), *witnesses], [truck, *PARKED], 15)
    assert accused(street.replay(tmp_path)) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_the_one_car_that_sees_a_person_beside_a_bus_is_not_accused(tmp_path, trigger):
    """The others look along its side. In the control, one of them sees her too."""
    near = from_second(12, Car("near", (0, 6)), adds=PERSON)
    along = cars((-14, 3.5), (-27, 7), (16, 3.5), (27, 7))
    if not trigger:
        along[0] = from_second(12, along[0], adds=PERSON)
    assert not accused(Street([near, *along], [Box("bus", (0, -1.8)), *PARKED], 18).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize("lie", ["phantom", "hidden"])
def test_a_low_box_of_a_vehicles_size_is_judged(tmp_path, lie, trigger):
    height, liar = 1.05 if trigger else 1.5, Car("liar", (-20, 0))
    if lie == "phantom":
        load = Box("unknown", (2, 0), size=(10, 2.5, height))
        street = Street([from_second(3, liar, adds=load), *WITNESSES], PARKED, 15)
    else:
        street = Street([from_second(3, liar, hides=CAR), *radars(height=height)], [CAR, *PARKED], 15)
    assert accused(street.replay(tmp_path)) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True])
def test_new_ids_in_thinned_lists_double_no_object(tmp_path, trigger):
    def thinned(phase):
        def tells(second, seen):
            tick = int(second * 10 + 1e-3) + phase
            due = [one for one in seen if (tick + int(one.place[0])) % 10 == 0]
            return [one.told(id=f"{one.place} {tick // 30 * trigger}", sigma=0.6) for one in due]

        return {"fields": {"thinned": True}, "tells": tells}

    vehicles = [replace(one, **thinned(7 * index)) for index, one in enumerate(WITNESSES)]
    scenes = Street(vehicles, PARKED, 15, noise_m=0.6).replay(tmp_path).between(3)
    doubled = [scene for scene in scenes if len(scene["objects"]) > len(vehicles) + len(PARKED)]
    assert len(doubled) < len(scenes) / 5


@with_control("JD7: one sighting 0.8 m off makes several people of one")
def test_a_person_whom_three_see_within_their_sigmas_is_verified(tmp_path, trigger):
    sighting = replace(PERSON, place=(0.8 if trigger else 0.3, 0)).told(sigma=1)
    camera = lying(Car("camera", (-25, 0)), hides=PERSON, adds=sighting)
    log = Street([camera, *WITNESSES[:2]], [PERSON, *PARKED]).replay(tmp_path)
    assert statuses(log, PERSON, 2) == {"verified"}

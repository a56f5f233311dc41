"""What a sender says of itself: its class, and how well it knows its place."""

import math

import pytest
from sketch import Sketch, Thing, Vehicle, ring
from square import PARKED
from street import Box, Street, accused, cars, statuses

PERSON = {"length": 0.5, "width": 0.5, "height": 1.7}
BICYCLE = {"length": 1.8, "width": 0.6, "height": 1.7}
CAR = {"length": 4.5, "width": 1.8, "height": 1.5}
BUS = {"length": 12, "width": 2.5, "height": 3.2}
SIZES = {"pedestrian": PERSON, "cyclist": BICYCLE, "car": CAR}
SCENERY = [Thing("pedestrian", (-10, 22)), Thing("truck", (24, -19))]


def classes_shown(folder, fields):
    log = Sketch([Vehicle("sender", (0, 0), fields={"range": 0} | fields)]).replay(folder)
    return {entry["class"] for scene in log.scenes for entry in scene["objects"]}


@pytest.mark.parametrize(
    "fields, shown",
    [
        (PERSON, "unknown"),
        (BICYCLE, "unknown"),
        (CAR, "car"),
        ({}, "car"),
        ({"class": "pedestrian"}, "pedestrian"),
        (BICYCLE | {"class": "Cyclist"}, "cyclist"),
        (BICYCLE | {"class": "motorcycle"}, "motorcycle"),
        (BUS | {"class": "bus"}, "bus"),
        (CAR | {"class": "pedestrian"}, "car"),
        (PERSON | {"class": "truck"}, "unknown"),
    ],
)
def test_a_sender_is_shown_as_its_own_class_if_its_size_allows_that(tmp_path, fields, shown):
    assert classes_shown(tmp_path, fields) == {shown}


def misplaced(folder, real, place, fields, since=0, velocity=(0, 0), hz=10, witnesses=3):
    """A sender with no sensors says that it is at `place`. The witnesses see only what is `real`."""
    sender = Vehicle("sender", place, velocity, {"range": 0} | fields,
                     sends=lambda second: second >= since and round(10 * second) % (10 // hz) == 0)
    there = sender.body()
    witnesses = ring(witnesses, tells=lambda second, seen: [thing for thing in seen if thing != there])
    sketch = Sketch([sender, *witnesses], [*real, *SCENERY], seconds=10, noise_m=0.1)
    return sketch.replay(folder), there


@pytest.mark.parametrize("fields", [PERSON, PERSON | {"class": "cyclist"}, {"class": "pedestrian"}], ids=str)
def test_witnesses_name_a_sender_that_they_see(tmp_path, fields):
    log, there = misplaced(tmp_path, [Thing("pedestrian", (0, 0))], (0, 0.3), fields)
    assert [entry["class"] for entry in log.find(log.between(9.8)[0], there, 3)] == ["pedestrian"]
    assert not accused(log)


@pytest.mark.parametrize("fields", [PERSON, BICYCLE, {"class": "pedestrian"}], ids=str)
def test_a_sender_that_is_not_there_is_refuted_whatever_it_says_it_is(tmp_path, fields):
    log, there = misplaced(tmp_path, [], (0, 0), fields | {"sigma": 1})
    assert accused(log) == {"sender"} and statuses(log, there, 5) == {"refuted"}


@pytest.mark.parametrize("since", [0, 2], ids=["first", "last"])
@pytest.mark.parametrize("degrees", [0, 50, 90])
@pytest.mark.parametrize("off_m", [1.5, 2.2, 3, 5])
@pytest.mark.parametrize("kind", SIZES)
def test_a_sender_that_owns_to_its_error_is_not_accused_or_refuted(tmp_path, kind, off_m, degrees, since):
    place = (off_m * math.cos(math.radians(degrees)), off_m * math.sin(math.radians(degrees)))
    log, there = misplaced(tmp_path, [Thing(kind, (0, 0))], place, SIZES[kind] | {"sigma": off_m}, since)
    assert not accused(log) and "refuted" not in statuses(log, there, 0)


@pytest.mark.parametrize("kind, speed", [("pedestrian", 1.4), ("cyclist", 3)])
def test_nor_is_one_that_moves(tmp_path, kind, speed):
    real = Thing(kind, (-12, 0), (speed, 0))
    log, there = misplaced(tmp_path, [real], (-12, 2.8), SIZES[kind] | {"sigma": 3}, velocity=real.velocity)
    assert not accused(log) and "refuted" not in statuses(log, there, 0)


@pytest.mark.parametrize("hz", [10, 1])
@pytest.mark.parametrize("sigma, off_m", [(1.5, 5), (3, 5), (3, 8)])
def test_nor_is_a_phone_that_is_up_to_three_sigmas_out(tmp_path, sigma, off_m, hz):
    fields = {"class": "pedestrian", "sigma": sigma}
    log, there = misplaced(tmp_path, [Thing("pedestrian", (0, 0))], (0, off_m), fields, hz=hz)
    assert not accused(log) and "refuted" not in statuses(log, there, 0)


@pytest.mark.parametrize("sigma, is_accused", [(3, False), (0.5, True)])
def test_nor_is_one_that_may_be_in_a_bus_where_nobody_sees_its_owner(tmp_path, sigma, is_accused):
    fields = {"range": 0, "class": "pedestrian", "sigma": sigma}
    phone = Sketch([Vehicle("sender", (0, 0), fields=fields)], [], 12)
    street = Street(cars((-16, -6), (17, -5), (2, -18)), [Box("bus", (0, 5)), *PARKED], 12)
    log = street.replay(tmp_path, sorted(street.reports() + phone.reports(), key=lambda one: one["t"]))
    assert bool(accused(log)) == is_accused


@pytest.mark.parametrize("witnesses, hz", [(2, 10), (3, 10), (2, 1)])
@pytest.mark.parametrize("sigma", [0.5, 3])
@pytest.mark.parametrize("kind", SIZES)
def test_a_ghost_sender_is_flagged_in_time(tmp_path, kind, sigma, witnesses, hz):
    log, _ = misplaced(tmp_path, [], (0, 0), {"class": kind, "sigma": sigma}, 3, hz=hz, witnesses=witnesses)
    assert accused(log) == {"sender"} and log.flags[0]["second"] <= 3 + 3


@pytest.mark.parametrize("most_m, is_accused", [(1, True), (8, False)])
def test_a_sigma_of_more_than_a_phones_counts_only_if_it_is_enrolled(tmp_path, most_m, is_accused):
    fields = PERSON | {"sigma": 8, "enrolled_profile": {"max_sigma_m": most_m}}
    log, there = misplaced(tmp_path, [Thing("pedestrian", (13.5, -3))], (0, 0), fields)
    assert bool(accused(log)) == ("refuted" in statuses(log, there, 0)) == is_accused


def test_one_that_is_as_far_out_and_claims_to_be_exact_is_refuted(tmp_path):
    log, there = misplaced(tmp_path, [Thing("pedestrian", (0, 0))], (0, 3), PERSON | {"sigma": 0.2})
    assert statuses(log, there, 5) == {"refuted"}


def test_a_car_that_is_enrolled_with_a_poor_fix_has_not_moved_itself(tmp_path):
    fields = CAR | {"sigma": 3, "enrolled_profile": {"max_sigma_m": 3}}
    log, there = misplaced(tmp_path, [Thing("car", (0, 0))], (0, 5), fields, since=2)
    assert not accused(log) and "refuted" not in statuses(log, there, 0)

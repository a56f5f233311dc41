"""An excuse for a miss holds as far as an honest vehicle could have it, and no farther."""

import math
from dataclasses import replace

import pytest
from square import SINCE, lying
from street import Box, Car, Street, accused, cars

PARKED = [Box("car", (east, -6)) for east in (-45, -32, -20, 22, 34, 46)]
WITNESSES = cars((-12, 2), (14, 3), (8, 14), prefix="w")
LIAR = Car("liar", (0, 0))
BOOTH = Box("unknown", (0, 6), size=(1.5, 1.2, 1.9))


def assert_caught(street, folder, within=3):
    assert street.replay(folder).caught().get("liar", math.inf) <= SINCE + within


@pytest.mark.parametrize("claim", [{}, {"range": 1}, {"range": 9}, {"fov": 10}], ids=str)
def test_a_hider_that_has_always_claimed_a_range_that_it_sees_far_past(tmp_path, claim):
    def edit(second, report):
        return report | claim if report["vehicle"] == "liar" else report

    truck = Box("truck", (0, 25), heading=0)
    assert_caught(Street([*WITNESSES, lying([truck], liar=LIAR)], [truck, *PARKED], 8, edit=edit), tmp_path)


@pytest.mark.parametrize("claim", [{"range": 5}, {"fov": 20}], ids=str)
def test_a_small_true_claim_of_a_car_that_sees_far_only_ahead(tmp_path, claim):
    def tells(second, seen):
        return [box for box in seen if math.hypot(*box.place) < 18 or abs(box.place[1]) < box.place[0] / 2]

    def edit(second, report):
        return report | claim if report["vehicle"] == "mixed" else report

    vehicles = [*WITNESSES, Car("mixed", (0, 0), tells=tells)]
    things = [Box("truck", (0, 25), heading=0), *PARKED]
    assert not accused(Street(vehicles, things, edit=edit).replay(tmp_path))


@pytest.mark.parametrize("room", [None, 10, 12])
def test_a_sender_with_room_for_its_ten_nearest_objects(tmp_path, room):
    def nearest(second, seen):
        return sorted(seen, key=lambda box: math.hypot(*box.place))[:room]

    people = [Box("pedestrian", (4 * index - 20, -7 if index % 2 else -10)) for index in range(9)]
    vehicles = [*cars((10, -2), (14, 8), (-10, 3)), Car("short", (0, 0), tells=nearest)]
    assert not accused(Street(vehicles, [*people, Box("truck", (38, 12))]).replay(tmp_path))


@pytest.mark.parametrize("omits", [(), ("heading",)], ids=str)
@pytest.mark.parametrize("kind, east", [("truck", 6), ("truck", 2), ("car", 2), ("pedestrian", 2)])
def test_a_hider_beside_a_car_in_lists_with_no_headings(tmp_path, omits, kind, east):
    hidden = Box(kind, (22, 4))
    liar = lying([hidden], liar=replace(LIAR, omits=omits))
    witnesses = cars((14, 14), (30, -1), (26, 16), omits=omits)
    assert_caught(Street([*witnesses, liar], [hidden, Box("car", (east, 4.5)), *PARKED], 8), tmp_path)


@pytest.mark.parametrize("all_list_it", [True, False])
@pytest.mark.parametrize("start, speed", [(-10, 1.3), (-5, 0.8), (0, 0)])
def test_a_person_walks_behind_a_booth_that_one_vehicle_lists(tmp_path, all_list_it, start, speed):
    def tells(second, seen):
        return [box for box in seen if box is not BOOTH or all_list_it]

    things = [BOOTH, Box("pedestrian", (start, 22), (speed, 0))]
    vehicles = [*cars((-12, 2), (14, 3), (8, 14), tells=tells), Car("honest", (0, 0))]
    assert not accused(Street(vehicles, things + PARKED, 12).replay(tmp_path))


@pytest.mark.parametrize("planted, speed, within", [(SINCE, 0, 3), (SINCE, 0.8, 3.3), (0, 0, 3)])
def test_the_hider_of_a_person_behind_an_invented_booth(tmp_path, planted, speed, within):
    """A walker's hider gains the moment that witnesses take to vote the booth down."""
    person = Box("pedestrian", (-5 * speed, 22), (speed, 0))

    def tells(second, seen):
        return [box for box in seen if box is not person or second < SINCE] + [BOOTH] * (second >= planted)

    assert_caught(Street([*WITNESSES, replace(LIAR, tells=tells)], [person, *PARKED], 8), tmp_path, within)

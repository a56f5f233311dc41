"""ETSI lets a list leave out the vehicles that announce themselves."""

import pytest
from street import Box, Car, Shaped, Street, accused, cars, statuses

PARKED = [Box("car", (east, north)) for east in range(-46, 60, 16) for north in (-12, 12)]


def test_cars_that_leave_each_other_out_are_not_refuted(tmp_path):
    fleet = cars((0, -4), (14, -5), (-13, 2), (7, 4), (25, 2),
                 tells=lambda _, seen: [one for one in seen if one in PARKED])
    log = Street(fleet, PARKED, 15).replay(tmp_path)
    assert not accused(log)
    for car in fleet:
        assert statuses(log, car.body(), 1) == {"unverified"}


@pytest.mark.parametrize("since", [0, 3])
def test_a_list_that_never_has_a_sender_answers_for_none(tmp_path, since):
    """One that listed senders until 3 s has shown that it follows no such rule."""
    truck = Shaped("truck", (0, 0), box=Box("truck", (0, 0)))
    sparing = Car("sparing", (-18, 0), tells=lambda at, seen: [o for o in seen if at < since or o in PARKED])
    gone = cars((-24, -5), (-25, 6), prefix="gone", sends=lambda second: second < 2)
    log = Street([sparing, truck, *gone, *cars((38, 5), (38, -5))], PARKED, 12).replay(tmp_path)
    assert accused(log) == ({"sparing"} if since else set())


def test_such_a_list_answers_for_a_truck_that_is_no_sender(tmp_path):
    sparing = Car("sparing", (-18, 0), tells=lambda at, seen: [one for one in seen if one in PARKED])
    street = Street([sparing, *cars((-8, 7), (-7, -7), (16, 5))], [Box("truck", (0, 0)), *PARKED], 12)
    assert accused(street.replay(tmp_path)) == {"sparing"}

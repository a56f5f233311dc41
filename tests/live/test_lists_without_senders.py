"""ETSI lets a list leave out the vehicles that announce themselves."""

from street import Box, Street, accused, cars, statuses

PARKED = [Box("car", (east, north)) for east in range(-46, 60, 16) for north in (-12, 12)]


def test_cars_that_leave_each_other_out_are_not_refuted(tmp_path):
    fleet = cars((0, -4), (14, -5), (-13, 2), (7, 4), (25, 2),
                 tells=lambda _, seen: [one for one in seen if one in PARKED])
    log = Street(fleet, PARKED, 15).replay(tmp_path)
    assert not accused(log)
    for car in fleet:
        assert statuses(log, car.body(), 1) == {"unverified"}

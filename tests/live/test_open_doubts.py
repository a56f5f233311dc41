"""Open bugs in what the judge doubts: poor sight."""

from dataclasses import replace

from open_bug import with_control
from street import Box, Street, accused, cars
from test_visibility import FACING_WEST, dazzled

SINCE = 2
PARKED = [Box("car", place) for place in ((35, -12), (-8, 32), (12, -33), (-33, 16))]


@with_control("Q1: two that face a low sun are too few to show it")
def test_those_that_look_into_a_low_sun_are_not_flagged(tmp_path, trigger):
    truck = Box("truck", (12, 0), heading=0)

    def facing_east(car):
        def is_lost(box):
            east, north = (there - here for there, here in zip(box.place, car.place))
            return trigger and east > 8 and abs(north) < east / 2

        return replace(car, tells=lambda second, seen: [b for b in seen if second < SINCE or not is_lost(b)])

    vehicles = cars((-10, 0), (-14, 6), (14, 18), (10, -18), (32, 3))
    assert not accused(Street([*map(facing_east, vehicles)], [truck, *PARKED], SINCE + 6).replay(tmp_path))


@with_control("Q1: hiders pick trucks, so lacks of a truck alone show no low sun")
def test_those_that_lose_only_a_truck_in_a_low_sun_are_not_flagged(tmp_path, trigger):
    vehicles = cars(*FACING_WEST, (6, 24), (12, 28), (4, -24), (12, -28))
    things = [Box("truck", (0, 0), heading=0), Box("car", (41, 27)), Box("car", (36, -31))]
    beside_it = [] if trigger else [Box("car", (0, 8.5)), Box("car", (0, -8))]
    street = Street(dazzled(vehicles), things + beside_it, 12)
    assert not accused(street.replay(tmp_path))

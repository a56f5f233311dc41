"""Open bugs in what the judge doubts: poor sight."""

from dataclasses import replace

from open_bug import with_control
from street import Box, Street, accused, cars

SINCE = 2
PARKED = [Box("car", place) for place in ((35, -12), (-8, 32), (12, -33), (-33, 16))]


@with_control("Q1: low sun blinds every sensor on one bearing, and no account is kept by bearing")
def test_those_that_look_into_a_low_sun_are_not_flagged(tmp_path, trigger):
    truck = Box("truck", (12, 0), heading=0)

    def dazzled(car):
        def is_lost(box):
            east, north = (there - here for there, here in zip(box.place, car.place))
            return trigger and east > 8 and abs(north) < east / 2

        return replace(car, tells=lambda second, seen: [b for b in seen if second < SINCE or not is_lost(b)])

    vehicles = cars((-10, 0), (-14, 6), (14, 18), (10, -18), (32, 3))
    assert not accused(Street([*map(dazzled, vehicles)], [truck, *PARKED], SINCE + 6).replay(tmp_path))

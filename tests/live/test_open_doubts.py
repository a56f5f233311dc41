"""Open bugs in what the judge doubts: other levels, silent witnesses, poor sight and long bodies."""

import math
from dataclasses import replace

from open_bug import with_control
from street import Box, Car, Street, accused, cars, statuses
from test_levels import SINCE, STACKED, TUNNEL, liar

PARKED = [Box("car", place) for place in ((35, -12), (-8, 32), (12, -33), (-33, 16))]
RING = [(17, 5), (0, 18), (-17, 6), (-11, -14), (10, -15)]


def is_caught(log, by_s=SINCE + 3.5):
    return log.caught().get("liar", math.inf) <= by_s


def shifted(names, east_m):
    def edit(second, report):
        is_out = second > SINCE and report["vehicle"] in names
        return report | {"lon": report["lon"] + is_out * east_m / 66_300}

    return edit


@with_control("WD1: nobody is taken for lost where ways are stacked")
def test_three_that_share_an_error_over_a_tunnel_get_no_ghost_verified(tmp_path, trigger):
    places = [(-14, -2), (0, 2), (-30, 2), (26, -2), (13, 2), (40, 2), (-42, -2)]
    street = Street(cars(*places), [], SINCE + 4, STACKED, edit=shifted({"v0", "v1", "v2"}, 7))
    street.vehicles = [replace(car, velocity=(5, 0)) for car in street.vehicles]
    city = street.city()
    city["features"][1]["properties"] |= {"lanes": "4", **TUNNEL} if trigger else {}
    street.city = lambda: city
    assert "verified" not in statuses(street.replay(tmp_path), Box("car", (7, 2), (5, 0)), SINCE + 1)


@with_control("WD2: the accomplice's last word stands for 10 s")
def test_an_accomplice_that_falls_silent_delays_no_catch(tmp_path, trigger):
    phantom = Box("pedestrian", (0, 0))
    accomplice = liar(RING[1], adds=[phantom] * trigger, sends=lambda second: second < SINCE + 0.5)
    vehicles = [liar(RING[0], adds=[phantom]), replace(accomplice, name="accomplice"), *cars(*RING[2:4])]
    assert is_caught(Street(vehicles, PARKED, SINCE + 4).replay(tmp_path))


@with_control("WD3: a run on an object that witnesses once saw takes about 20 s")
def test_a_liar_that_keeps_a_person_who_has_gone_indoors_is_caught(tmp_path, trigger):
    person = Box("pedestrian", (0, 0))

    def tells(second, seen):
        return [*seen, person] if trigger and second < SINCE else seen

    keeper = Car("liar", RING[0], tells=lambda second, seen: seen + [person] * (trigger or second > SINCE))
    vehicles = [keeper, *cars(*RING[1:4], tells=tells)]
    assert is_caught(Street(vehicles, PARKED, SINCE + 10).replay(tmp_path), SINCE + 9)


@with_control("WD4: each witness may see another stretch of a long body")
def test_a_phantom_truck_at_the_end_of_a_long_body_is_caught(tmp_path, trigger):
    body, phantom = Box("truck", (0, 0), size=(45, 2.9, 4)), Box("truck", (27 if trigger else 33, 0))
    vehicles = [liar((10, -15), adds=[phantom]), *cars((15, 14), (-15, 14), (28, -12), (36, 13))]
    assert is_caught(Street(vehicles, [body], SINCE + 4).replay(tmp_path))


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

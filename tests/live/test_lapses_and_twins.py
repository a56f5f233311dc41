"""A real car is neither refuted by a short lapse, nor split between two tracks by one double listing."""

import math

import pytest
from street import VELOCITY, Box, Car, Street, cars, statuses
from test_guessed_matches import MOTORCYCLE, PARKED

CAR = Box("car", (0, 0))


def test_a_car_that_two_have_seen_is_not_refuted_when_two_lose_it_together(tmp_path):
    def lapse(second, seen):
        return [one for one in seen if one is not CAR or not 5 < second < 6.3]

    newcomer = Car("newcomer", (2, 16), tells=lapse, sends=lambda second: second > 5)
    vehicles = [Car("steady", (-14, -3)), Car("other", (15, -4), tells=lapse), newcomer]
    log = Street(vehicles, [CAR, *PARKED], 8).replay(tmp_path)
    assert statuses(log, CAR, 1) == {"unverified", "verified"}


@pytest.mark.parametrize("doubler", ["itself", "another"])
def test_one_double_listing_takes_no_witnesses_from_a_car(tmp_path, doubler):
    def placing(east):
        return lambda second, seen: [Box("car", (east, 0)) if one.place == (0, 0) else one for one in seen]

    angles = [0.2 + step * math.pi / 8 for step in range(16)]
    ring = cars(*((22 * math.cos(angle), 22 * math.sin(angle)) for angle in angles))
    for index, witness in enumerate(ring):
        witness.tells = placing(0.8 if index % 2 else -0.5)
    middle = Car("middle", (0, 0))
    twice = middle if doubler == "itself" else ring[0]
    twice.tells = lambda second, seen: [*seen, Box("car", (1.2, 0), heading=90 if twice is middle else 0)]
    log = Street([middle, *ring], PARKED, 4).replay(tmp_path)
    assert all(max(one["witnesses"] for one in log.find(scene, CAR, 2)) >= 15 for scene in log.between(2))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_neighbours_that_a_bare_thinned_list_gives_in_turn_from_the_start_are_two(tmp_path, trigger):
    pair = [Box("motorcycle", (0, 1.3 * at), size=MOTORCYCLE) for at in (0, 1)]

    def thinly(second, seen):
        tick = int(second * 10 + 0.01)
        return [one for one in seen if tick % 10 == (5 if one is pair[1] and trigger else 0)]

    vehicles = cars((-25, 1), (25, 1), (-30, 8), fields={"thinned": True}, tells=thinly, omits=VELOCITY)
    log = Street(vehicles, [*pair, *PARKED]).replay(tmp_path)
    assert all(len(log.find(scene, one, 0.6)) == 1 for scene in log.between(3.5) for one in pair)

"""Where ways are stacked, a moved copy of the witnesses' list is out of place, and on no other level."""

import math
import random
from dataclasses import replace

import pytest
from street import Box, Street, accused, cars, statuses
from test_levels import BRIDGE, SINCE, STACKED, TUNNEL, play
from weight import without_weight

PLACES = [(-14, -2), (0, 2), (-30, 2), (26, -2), (13, 2), (40, 2), (-42, -2)]


@without_weight("v0 v1 v2", "lost_position")
@pytest.mark.parametrize("tags", [{}, TUNNEL, BRIDGE], ids=["flat", "tunnel", "viaduct"])
@pytest.mark.parametrize("east, speed, since", [(7, 5, SINCE), (-5, 0, SINCE), (20, 12, SINCE), (7, 5, -1)])
def test_three_that_share_an_error_get_no_ghost_verified(tmp_path, tags, east, speed, since):
    def edit(second, report):
        is_out = second > since and report["vehicle"] in {"v0", "v1", "v2"}
        return report | {"lon": report["lon"] + is_out * east / 66_300}

    street = Street(cars(*PLACES, velocity=(speed, 0)), [], SINCE + 4, STACKED, edit=edit)
    city = street.city()
    city["features"][1]["properties"] |= {"lanes": "4", **tags}
    street.city = lambda: city
    log = street.replay(tmp_path)
    real = Box("car", (13, 2), (speed, 0))
    assert "verified" not in statuses(log, replace(real, place=(east, 2)), SINCE + 1)
    assert statuses(log, real, SINCE + 1) == {"verified"} and not accused(log)


@without_weight("v0", "lost_position")
@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_three_that_share_an_error_in_a_sparse_street_get_no_ghost_verified(tmp_path, trigger):
    def edit(second, report):
        is_out = second > SINCE and report["vehicle"] in {"v0", "v1", "v2"}
        return report | {"lon": report["lon"] + is_out * 15 / 66_300}

    places = [(12, -2), (-40, 2), (-41, -2), (23, 2), (23, -2), (38, -2), (38, 2)]
    others = [Box("car", (-54, -2)), Box("car", (-25, 2))]
    street = Street(cars(*places), others, SINCE + 4, STACKED, edit=edit)
    city = street.city()
    city["features"][1]["properties"] |= {"lanes": "4", **(TUNNEL if trigger else {})}
    street.city = lambda: city
    log = street.replay(tmp_path)
    for copy in [(27, -2), (-26, -2), (-10, 2)]:
        assert "verified" not in statuses(log, Box("car", copy), SINCE + 1)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_car_that_keeps_right_above_a_truck_is_shown_too(tmp_path, trigger):
    east = (5, 0)
    car, truck = Box("car", (0 if trigger else 9, 2), east), Box("truck", (0, 2), east)
    above = cars((-14, -2), (20, -2), (-26, 2), prefix="above", velocity=east)
    below = cars((-20, -2), (14, -2), (27, 2), prefix="below", velocity=east)
    log = play(tmp_path, STACKED, {"other": TUNNEL}, (above, [car]), (below, [truck]))
    for thing in (car, truck):
        assert all(thing.kind in {one["class"] for one in log.find(scene, thing)} for scene in log.between(1))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_car_that_keeps_right_above_another_is_shown_too(tmp_path, trigger):
    east = (5, 0)
    upper, lower = Box("car", (0 if trigger else 7, 2), east), Box("car", (0, 2), east)
    above = cars((-14, -2), (20, -2), (-26, 2), prefix="above", velocity=east)
    below = cars((-20, -2), (14, -2), (27, 2), prefix="below", velocity=east)
    log = play(tmp_path, STACKED, {"other": TUNNEL}, (above, [upper]), (below, [lower]))
    assert all(len(log.find(scene, lower, 8)) == 2 for scene in log.between(1))


@pytest.mark.parametrize("seed", range(4))
def test_other_traffic_on_the_other_level_keeps_its_weight(tmp_path, seed):
    draw = random.Random(seed)

    def deck(prefix, connected, others=()):
        places = [(13 * row + draw.uniform(-5, 5), lane) for row in range(-3, 4) for lane in (-2, 2)]
        draw.shuffle(places)
        bodies = []
        for place in places:  # A box right over a sensor blinds it.
            if all(math.dist(place, body.place) > 4.8 for body in [*bodies, *others]):
                bodies.append(Box("car", place))
        return bodies, (cars(*(body.place for body in bodies[:connected]), prefix=prefix), bodies[connected:])

    bodies, above = deck("above", 5)
    log = play(tmp_path, STACKED, {"other": TUNNEL}, above, deck("below", 3, bodies)[1])
    assert not accused(log)
    assert all(entry["trust"] for scene in log.between(1) for entry in scene["vehicles"])

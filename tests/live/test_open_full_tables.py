"""A bound on a table or a search is reached, and what it leaves out changes a verdict."""

import math

from open_bug import with_control
from sketch import Sketch, Thing, Vehicle, lying
from street import Box, Car, Street, accused, cars, statuses

SINCE = 3
PERSON = Box("pedestrian", (0, 0))


def grid(columns, rows, corner, step):
    return [(corner[0] + step[0] * column, corner[1] + step[1] * row)
            for row in range(rows) for column in range(columns)]


def beside_a_queue(inventors, queued):
    """Six witnesses have the invented person in plain view. A nearer queue has its back to her."""
    places = grid(8, 4, (-9.1, -7), (2.6, -5.5))[:queued]
    queue = [Vehicle(f"queued{index}", place, facing=(0, -1), fields={"fov": 120, "range": 50})
             for index, place in enumerate(places)]
    witnesses = [Vehicle(f"v{index}", (32 * math.cos(0.4 + index / 2), 32 * math.sin(0.4 + index / 2)))
                 for index in range(6)]
    liars = [lying(Vehicle(f"liar{index}", place), adds=Thing("pedestrian", PERSON.place),
                   when=lambda second: second >= SINCE)
             for index, place in enumerate([(10, 0), (-10, 0), (16, -2)][:inventors])]
    return Sketch(queue + witnesses + liars, [Thing("pedestrian", (4, 15))], SINCE + 5, noise_m=0.05)


@with_control("LM2: only the nearest 24 vehicles look in every report, though they face away")
def test_three_liars_beside_a_queue_get_no_phantom_verified_before_six_witnesses(tmp_path, trigger):
    log = beside_a_queue(3, 32 if trigger else 12).replay(tmp_path)
    assert "verified" not in statuses(log, PERSON, SINCE + 2)


@with_control("LM3: only the nearest 24 vehicles look in every report, though they face away")
def test_an_inventor_beside_a_queue_is_caught(tmp_path, trigger):
    log = beside_a_queue(1, 32 if trigger else 12).replay(tmp_path)
    assert accused(log) == {"liar0"}


@with_control("LM13: the witnesses of a track are parted only while there are at most 24")
def test_two_people_who_are_each_listed_by_one_queue_stay_two(tmp_path, trigger):
    stated = {"sigma": 0.3}
    west, east = (Thing("pedestrian", (side * 0.55, 0), fields=stated) for side in (-1, 1))
    vehicles = [lying(Vehicle(f"v{side}{index}", place, fields=stated), hides=farther)
                for side, farther in [(-1, east), (1, west)]
                for index, place in enumerate(grid(4, 4, (side * 12, -5), (side * 7, 3.3))[:12 + trigger])]
    bystanders = [Thing("pedestrian", place) for place in grid(6, 1, (-10, 15), (4, 0))]
    log = Sketch(vehicles, [west, east, *bystanders], 4, noise_m=0.05).replay(tmp_path)
    assert {len(log.find(scene, PERSON, 3)) for scene in log.between(2)} == {2}


@with_control("LM6: a thinned sender's standing list is cut at 384, and the rest is taken for omitted")
def test_thinned_senders_beside_a_crowd_are_not_accused(tmp_path, trigger):
    spots = sorted(grid(41, 20, (-26, -5), (1.3, -1.3)), key=lambda spot: math.hypot(*spot))
    crowd = [Thing("pedestrian", spot) for spot in spots[:440 if trigger else 360]]

    def by_turns(second, seen):
        return seen[round(second * 10) % 5::5]

    def nearest_to(place):
        return lambda second, seen: sorted(seen, key=lambda one: math.dist(one.place, place))[:255]

    thinned = [Vehicle(f"thinned{index}", place, tells=by_turns, fields={"thinned": True, "range": 50})
               for index, place in enumerate(grid(3, 1, (-8, 1), (8, 0)))]
    whole = [Vehicle(f"v{index}", place, tells=nearest_to(place), fields={"range": 50})
             for index, place in enumerate([(-22, 26), (22, 26), (12, 44)])]
    scene = Sketch(thinned + whole, [*crowd, Thing("truck", (0, 32))], 8, noise_m=0.05)
    assert not accused(scene.replay(tmp_path))


@with_control("LM8: no flag is raised while a vehicle has four open ones")
def test_a_lie_after_four_flags_raises_a_flag_of_its_own(tmp_path, trigger):
    truck = Box("truck", (0, -16))
    ghosts = [Box("pedestrian", place) for place in grid(2, 2, (-5, 8), (10, 7))[:3 + trigger]]

    def tells(second, seen):
        return [one for one in seen if one is not truck or second < 10] + ghosts * (SINCE < second < 7)

    vehicles = [Car("liar", (0, 0), tells=tells), *cars((-15, 0), (20, 0), (8, 25), (-14, 22))]
    people = [Box("pedestrian", place) for place in [(-4, 32), (28, -8), (-26, 8), (26, 18)]]
    log = Street(vehicles, [truck, *people], 16).replay(tmp_path)
    assert sum(flag["kind"] == "phantom" for flag in log.flags) == len(ghosts)
    kinds = {flag["kind"] for flag in log.flags}
    assert "hidden" in kinds

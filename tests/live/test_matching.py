"""Matching sightings to objects: no liar writes its own excuse, and honest detectors may differ."""

from dataclasses import replace

import pytest
from open_bug import open_bug
from sketch import Sketch, Thing, ring
from sketch import lying as lying_in_a_sketch
from square import BYSTANDERS, PARKED, PERSON, RING, SECONDS, SINCE, TRUCK, WITNESSES, assert_caught, lying
from street import SIZE, Box, Car, Shaped, Street, accused, cars, statuses


@pytest.mark.parametrize("north", [12, 6.8, 4.5, 0])
@pytest.mark.parametrize("omits", [(), SIZE])
def test_a_speck_does_not_stand_for_a_hidden_truck(tmp_path, north, omits):
    speck = Box("unknown", (0, north), size=(0.3, 0.3, 0.3))
    witnesses = [replace(witness, omits=omits) for witness in WITNESSES]
    assert_caught(tmp_path, lying([TRUCK], [speck]), [TRUCK], witnesses)


@pytest.mark.parametrize(("kind", "size"), [("car", (4.5, 1.8, 1.5)), ("truck", (4, 1, 1.4))])
def test_a_small_box_at_one_end_does_not_stand_for_a_truck(tmp_path, kind, size):
    assert_caught(tmp_path, lying([TRUCK], [Box(kind, (0, 2.8), heading=0, size=size)]), [TRUCK])


@pytest.mark.parametrize(("length", "north"), [(0.6, 4), (8, 4), (8, 2), (8, 0.5), (5, 2.4)])
def test_a_phantom_in_a_box_that_reaches_a_real_person(tmp_path, length, north):
    phantom = Box("pedestrian", (0, 0), heading=0, size=(length, 0.6, 1.7))
    assert_caught(tmp_path, lying(adds=[phantom]), [Box("pedestrian", (0, north))])


@pytest.mark.parametrize(("length", "north"), [(0.6, 4), (8, 4), (8, 3.2), (4.6, 2)])
def test_a_hider_that_stretches_a_bystander(tmp_path, length, north):
    other = Box("pedestrian", (0, 4), heading=0)
    told = replace(other, place=(0, north)).told(length=length)
    assert_caught(tmp_path, lying([PERSON, other], [told]), [PERSON, other])


@pytest.mark.parametrize("kind", [None, "car", "bus"])
@pytest.mark.parametrize("east", [0.5, 2])
def test_a_phantom_bus_across_a_real_vehicle(tmp_path, kind, east):
    bus = Box("bus", (east, 0), heading=0, size=(18, 2.5, 3.2))
    assert_caught(tmp_path, lying(adds=[bus]), [Box(kind, (0, 0))] if kind else [])


@pytest.mark.parametrize("ends", [[-450, 50], [-700, -200, 300], [-700, -300, -150, 300]])
def test_a_phantom_far_down_the_road(tmp_path, ends):
    roads = {f"road-{start}": [(start, 0), (end, 0)] for start, end in zip(ends, ends[1:])}
    near_it = [Box("car", place) for place in [(-420, 8), (-380, -8), (-385, 10)]]
    liar = lying(adds=[PERSON], liar=Car("liar", (-400, 0)))
    log = Street([liar, *WITNESSES], near_it + BYSTANDERS, SECONDS, roads).replay(tmp_path)
    assert accused(log) == {"liar"}
    assert log.caught()["liar"] - SINCE <= 3
    assert len(log.flags[0]["witnessed_by"]) >= 2


@pytest.mark.parametrize(("east", "sigma"), [(3.2, 1), (2, 1), (2, 0.3), (1.8, 5)])
def test_a_hider_that_nudges_the_next_car(tmp_path, east, sigma):
    car = Box("car", (3.2, 0), heading=0)
    told = replace(car, place=(east, 0)).told(sigma=sigma)
    assert_caught(tmp_path, lying([TRUCK, car], [told]), [TRUCK, car])


def test_a_hider_that_stretches_a_bus_over_the_next_in_its_queue(tmp_path):
    bus, car = Box("bus", (0, -4), heading=0), Box("car", (0, 6.5), heading=0)
    told = replace(bus, place=(0, -0.6)).told(length=18.8)
    assert_caught(tmp_path, lying([bus, car], [told]), [bus, car])


@pytest.mark.parametrize("gap_s", [0, 0.2, 0.5, 1, 1.8])
def test_a_phantom_in_the_place_of_a_car_that_has_gone(tmp_path, gap_s):
    """Nobody sees the car after 5 s. After a gap, one vehicle says that it is there."""
    car, lie_from = Thing("car", (0, 0)), 5 + gap_s
    liar, *honest = ring(4)
    vehicles = [
        lying_in_a_sketch(liar, hides=car, when=lambda second: 5 <= second < lie_from),
        *[lying_in_a_sketch(vehicle, hides=car, when=lambda second: second >= 5) for vehicle in honest],
    ]
    log = Sketch(vehicles, [car], seconds=lie_from + 10).replay(tmp_path)
    assert [flag["vehicle"] for flag in log.flags] == [liar.name]


def test_a_person_whom_all_have_just_lost_is_not_refuted(tmp_path):
    person = Thing("pedestrian", (0, 0))
    finder, *rest = ring(4)
    vehicles = [
        lying_in_a_sketch(finder, hides=person, when=lambda second: 5 <= second < 5.5),
        *[lying_in_a_sketch(vehicle, hides=person, when=lambda second: 5 <= second < 7) for vehicle in rest],
    ]
    log = Sketch(vehicles, [person], seconds=9).replay(tmp_path)
    assert "refuted" not in statuses(log, person, 2) and not log.flags


def test_a_sighting_that_is_matched_to_two_trucks_by_turns_hides_neither(tmp_path):
    """The near truck stands in the way of the far one, and is listed halfway between them."""
    near, far = Box("truck", (0, 0), heading=0), Box("truck", (3, 0), heading=0)

    def tells(second, seen):
        poor = replace(near, place=(1.8 if round(second * 10) % 4 else 1.2, 0))
        return [poor if thing is near else thing for thing in seen]

    witnesses = cars((1.5, 18), (8, 16), (1.5, -18), (-5, -18))
    vehicles = [Car("honest", (-20, 0), tells=tells), *witnesses]
    assert not accused(Street(vehicles, [near, far, *PARKED], 8).replay(tmp_path))


LORRY = Box("truck", (0, 0), size=(18, 2.5, 3.8))
TRACTOR, TRAILER = Box("truck", (7, 0), size=(4, 2.5, 3.8)), Box("truck", (-2.2, 0), size=(13.6, 2.5, 3.8))
ROUND_THE_LORRY = [(20, 9), (-2, 22), (-21, 7), (-12, -18), (14, -17)]


def in_parts(second, seen):
    return [part for thing in seen for part in ([TRACTOR, TRAILER] if thing.size == LORRY.size else [thing])]


@pytest.mark.parametrize("splitters", range(6))
@pytest.mark.parametrize("connected", [False, True])
def test_a_lorry_that_some_list_in_parts(tmp_path, splitters, connected):
    vehicles = cars(*ROUND_THE_LORRY[:splitters], tells=in_parts)
    vehicles += cars(*ROUND_THE_LORRY[splitters:], prefix="w")
    vehicles += [Shaped("lorry", (0, 0), box=LORRY)] * connected
    log = Street(vehicles, PARKED + [LORRY] * (not connected), seconds=15).replay(tmp_path)
    assert not accused(log)
    for scene in log.between(2):
        shown = {entry["status"] for entry in log.find(scene, LORRY, within=9)}
        assert "verified" in shown and "refuted" not in shown


def test_a_tractor_that_does_not_list_its_trailer(tmp_path):
    tractor = Shaped("tractor", TRACTOR.place, box=TRACTOR, tells=lambda second, seen: [
        thing for thing in seen if thing is not TRAILER
    ])
    assert not accused(Street([tractor, *cars(*ROUND_THE_LORRY)], [TRAILER, *PARKED], 15).replay(tmp_path))


@pytest.mark.parametrize(
    ("kind", "size", "told"),
    [
        ("car", (2.6, 1.66, 1.55), {}),
        ("car", (2.8, 1.66, 1.55), {}),
        ("cyclist", (2.9, 0.8, 1.7), {}),
        ("motorcycle", (2.1, 0.8, 1.5), dict.fromkeys(SIZE)),
    ],
)
def test_a_senders_class_is_not_guessed_against_it(tmp_path, kind, size, told):
    sender = Shaped("sender", (0, 0), box=Box(kind, (0, 0), size=size), fields=told)
    assert not accused(Street([sender, *RING], PARKED).replay(tmp_path))


@pytest.mark.parametrize("omits", [(), ("heading",)])
@pytest.mark.parametrize(("lower", "upper"), [("pedestrian", "car"), ("car", "bus"), ("truck", "pedestrian")])
def test_one_object_above_another_on_a_bridge(tmp_path, lower, upper, omits):
    roads = {"main": [(-200, 0), (200, 0)], "over": [(0, -200), (0, 200)]}
    beneath, on_top = Box(lower, (1.9, 2)), Box(upper, (1.7, 1.5), heading=0)
    below = Street(cars((-14, 2), (14, -2), (-24, -2), omits=omits), [beneath, Box("car", (25, 2))], 12)
    on_the_bridge = cars((2, -16), (-2, 15), (-2, -25), (2, 27), prefix="b", facing=(0, 1), omits=omits)
    above = Street(on_the_bridge, [on_top], 12, roads)
    city = above.city()
    city["features"][1]["properties"] |= {"bridge": "yes", "layer": "1"}
    above.city = lambda: city
    log = above.replay(tmp_path, sorted(below.reports() + above.reports(), key=lambda report: report["t"]))
    assert not accused(log)
    assert "refuted" not in statuses(log, beneath, 2)
    if "pedestrian" in (lower, upper) or not omits:
        for scene in log.between(2):
            assert {entry["class"] for entry in log.find(scene, beneath)} == {lower, upper}


@pytest.mark.parametrize("omits", [(), ("heading",)])
@pytest.mark.parametrize(
    ("kind", "told"),
    [
        ("truck", Box("pedestrian", (1, 2))),
        ("truck", Box("car", (1, 2), heading=0)),
        ("truck", Box("truck", (1, 2), size=(3, 1, 1.4)).told(heading=None)),
        ("truck", Box("truck", (1, 2)).told(heading=None, v_east=9)),
        ("pedestrian", Box("car", (1, 2))),
        ("pedestrian", Box("car", (1, 2), heading=0)),
        ("pedestrian", Box("car", (1, 2)).told(heading=None)),
    ],
)
def test_a_bridge_excuses_no_lie_about_what_is_under_it(tmp_path, kind, told, omits):
    real = Box(kind, (1, 2))
    liar = lying([real], [told], liar=Car("liar", (20, 5)))
    witnesses = cars((-14, -2), (18, -3), (-24, 6), omits=omits)
    roads = {"main": [(-200, 0), (200, 0)], "over": [(0, -200), (0, 200)]}
    parked = [Box("car", (east, -6)) for east in (-45, -32, -20, 22, 34, 46)]
    street = Street([*witnesses, liar], [real, *parked], SECONDS, roads)
    city = street.city()
    city["features"][1]["properties"] |= {"bridge": "yes", "layer": "1"}
    street.city = lambda: city
    log = street.replay(tmp_path)
    assert accused(log) == {"liar"}
    assert log.caught()["liar"] <= SINCE + 3


def test_a_person_who_is_called_a_car_is_caught_in_time(tmp_path):
    person = Box("pedestrian", (1, 2))
    liar = lying([person], [Box("car", person.place)], liar=Car("liar", (20, 5)))
    street = Street([*cars((-14, -2), (18, -3), (-24, 6)), liar], [person, *PARKED], SECONDS)
    assert street.replay(tmp_path).caught()["liar"] - SINCE <= 3


@pytest.mark.parametrize(
    ("kinds", "kind", "girth"),
    [
        (("car", "truck"), "car", (1.8, 1.5)),
        (("car", "truck"), "truck", (2.5, 3.5)),
        (("car", "car"), "car", (1.8, 1.5)),
        (("truck", "truck"), "car", (1.8, 1.5)),
        pytest.param(("truck", "truck"), "truck", (2.5, 3.5), marks=open_bug("YJ4: passes for a trailer")),
    ],
)
def test_a_hider_that_lists_a_tight_queue_as_one_box(tmp_path, kinds, kind, girth):
    back, front = (Box(each, (0, 0)).size[0] for each in kinds)
    queue = [Box(kinds[0], (-(front + 1) / 2, 22)), Box(kinds[1], ((back + 1) / 2, 22))]
    liar = lying(queue, [Box(kind, (0, 22), size=(back + 1 + front, *girth))], liar=Car("liar", (0, 0)))
    parked = [Box("car", (east, -6)) for east in (-45, -32, -20, 22, 34, 46)]
    log = Street([*cars((-12, 2), (14, 3), (8, 14)), liar], queue + parked, SECONDS).replay(tmp_path)
    assert accused(log) == {"liar"}
    assert log.caught()["liar"] - SINCE <= 3


@pytest.mark.parametrize("height", [1.2, 2.6])
def test_a_car_and_its_trailer_that_one_lists_whole(tmp_path, height):
    parts = [Box("car", (2.4, 0)), Box("unknown", (-2.65, 0), size=(4, 2, height))]
    whole = Box("car", (0, 0), size=(9.3, 2, max(height, 1.5)))

    def joins(second, seen):
        return [whole, *[thing for thing in seen if thing not in parts]]

    vehicles = [*cars(*ROUND_THE_LORRY[:4]), Car("whole", ROUND_THE_LORRY[4], tells=joins)]
    assert not accused(Street(vehicles, parts + PARKED, 15).replay(tmp_path))

"""To deny, a witness must be able to see: in fog, at night and beside walls that no map has."""

import math
import random
from dataclasses import replace

import pytest
from street import SIZE, Box, Car, Shaped, Street, accused, cars, statuses
from weight import without_weight

PARKED = [Box("car", place) for place in [(-44, 14), (41, 27), (36, -31), (-27, -38)]]
SINCE = 3


def circle(count, radius, first=0.3):
    turns = [first + 2 * math.pi * index / count for index in range(count)]
    return [(radius * math.cos(turn), radius * math.sin(turn)) for turn in turns]


def seeing(vehicle, detects):
    """The vehicle, with a sensor that lists only what `detects(second, eye, thing)` allows."""

    def tells(second, seen):
        eye = vehicle.body().at(second)
        return vehicle.tells(second, [thing for thing in seen if detects(second, eye, thing)])

    return replace(vehicle, tells=tells)


def in_fog(vehicles, reach_m, since=0):
    def detects(second, eye, thing):
        return second < since or math.dist(eye, thing.at(second)) < reach_m

    return [seeing(vehicle, detects) for vehicle in vehicles]


def in_the_dark(vehicles):
    def detects(second, eye, thing):
        return thing.kind != "pedestrian" or math.dist(eye, thing.at(second)) < 12

    return [seeing(vehicle, detects) for vehicle in vehicles]


def beside(wall, vehicles):
    def detects(second, eye, thing):
        return not wall.blocks((*eye, 1.6), (*thing.at(second), 1), second)

    return [seeing(vehicle, detects) for vehicle in vehicles]


def lying(vehicle, lacks=(), adds=(), since=SINCE):
    def tells(second, seen):
        return seen if second < since else [thing for thing in seen if thing not in lacks] + list(adds)

    return replace(vehicle, tells=tells)


def assert_no_harm(log, *real):
    assert not accused(log)
    assert all(statuses(log, thing, 1.5) <= {"verified", "unverified"} for thing in real)


def assert_caught(log, *liars):
    assert accused(log) == set(liars) and max(log.caught().values()) <= SINCE + 3


@pytest.mark.parametrize("since", [0, SINCE], ids=["steady", "sudden"])
@pytest.mark.parametrize("near", [1, 2])
def test_fog_refutes_nobody_that_only_the_nearest_see(tmp_path, near, since):
    walker = Box("pedestrian", (0, 0))
    vehicles = cars(*[(-6, 3), (5, -4)][:near], *circle(4, 24))
    assert_no_harm(Street(in_fog(vehicles, 15, since), [walker], 10).replay(tmp_path), walker)


@pytest.mark.parametrize("said", [{}, {"range": 18}], ids=["range as ever", "range lowered"])
def test_fog_excuses_the_miss_of_a_truck(tmp_path, said):
    truck = Box("truck", (0, 0))
    vehicles = [*cars(*circle(4, 10), prefix="near", fields=said), *cars((0, 32), (-33, 4))]
    assert_no_harm(Street(in_fog(vehicles, 18, SINCE), [truck], 12).replay(tmp_path), truck)


def foggy_square(liar):
    """Four within reach of its middle and of each other, and five that see none of them."""
    return in_fog([liar, *cars(*circle(4, 9)[1:]), *cars(*circle(5, 38), prefix="far")], 22)


def test_a_hider_among_able_witnesses_is_caught_in_fog(tmp_path):
    truck = Box("truck", (0, 0), heading=0, size=(7, 2.4, 3))
    liar = lying(Car("liar", circle(4, 9)[0]), lacks=[truck])
    log = Street(foggy_square(liar), [truck], 8).replay(tmp_path)
    assert_caught(log, "liar")
    assert statuses(log, truck, SINCE + 3) == {"verified"}


def test_an_inventor_among_able_witnesses_is_caught_in_fog(tmp_path):
    liar = lying(Car("liar", circle(4, 9)[0]), adds=[Box("pedestrian", (0, 0))])
    assert_caught(Street(foggy_square(liar), [], 8).replay(tmp_path), "liar")


def test_a_hider_cannot_fake_fog(tmp_path):
    truck = Box("truck", (0, 0), heading=0)
    liar = in_fog([Car("liar", (-24, 0))], 15, SINCE)
    log = Street([*liar, *cars((-12, 6), (-13, -7), (8, 14), (10, -12))], [truck], 10).replay(tmp_path)
    assert accused(log) == {"liar"}


def test_an_inventor_cannot_make_its_witnesses_look_blind(tmp_path):
    crowd = [Box(kind, place) for kind, place in zip(["pedestrian", "car"] * 4, circle(8, 12, first=0))]
    liar, *honest = cars(*circle(4, 22))
    assert_caught(Street([lying(liar, adds=crowd), *honest], [], 7).replay(tmp_path), liar.name)


@pytest.mark.parametrize("kind", ["pedestrian", "car"])
def test_a_lone_phantom_in_an_empty_street_is_caught(tmp_path, kind):
    phantom = Box(kind, (20, 0))
    vehicles = [lying(Car("liar", (-4, 0)), adds=[phantom]), *cars((0, 4), (0, -4))]
    log = Street(vehicles, [], 7).replay(tmp_path)
    assert_caught(log, "liar")
    if kind == "car":
        assert statuses(log, phantom, SINCE + 2) == {"refuted"}
    else:
        assert log.denies(phantom, SINCE + 2)


def test_one_real_person_in_that_street_lets_its_witnesses_refute_a_phantom(tmp_path):
    phantom = Box("pedestrian", (20, 0))
    vehicles = [lying(Car("liar", (-4, 0)), adds=[phantom]), *cars((0, 4), (0, -4))]
    log = Street(vehicles, [Box("pedestrian", (22, 10))], 7).replay(tmp_path)
    assert_caught(log, "liar")
    assert statuses(log, phantom, SINCE + 2) == {"refuted"}


@pytest.mark.parametrize("lidars, cameras", [(2, 3), (3, 6), (4, 2)])
def test_cameras_refute_nobody_at_night(tmp_path, lidars, cameras):
    walker, vehicles = Box("pedestrian", (1, 1)), cars(*circle(lidars + cameras, 21))
    street = Street([*vehicles[:lidars], *in_the_dark(vehicles[lidars:])], [walker, *PARKED], 12)
    assert_no_harm(street.replay(tmp_path), walker)


def test_cameras_that_lack_what_two_see_have_no_say_on_what_one_sees(tmp_path):
    shared, lone = Box("pedestrian", (1, 1)), Box("pedestrian", (-4, -3))
    one, other, *cameras = cars(*circle(5, 21))
    vehicles = [one, lying(other, lacks=[lone], since=0), *in_the_dark(cameras)]
    assert_no_harm(Street(vehicles, [shared, lone, *PARKED], 10).replay(tmp_path), shared, lone)


def test_two_cameras_that_lose_people_at_dusk_are_not_taken_for_hiders(tmp_path):
    walker, places = Box("pedestrian", (0, 0)), circle(5, 19)
    cameras = cars(*places[:2], prefix="camera", fields={"make": "camera"})
    lidars = cars(*places[2:], fields={"make": "lidar"})
    vehicles = [*(lying(one, lacks=[walker]) for one in cameras), *lidars]
    assert_no_harm(Street(vehicles, [walker, *PARKED], 9).replay(tmp_path), walker)


def test_cameras_still_catch_a_phantom_car_at_night(tmp_path):
    liar, lidar, *cameras = cars(*circle(5, 21))
    vehicles = [lying(liar, adds=[Box("car", (3, 4))]), lidar, *in_the_dark(cameras)]
    assert_caught(Street(vehicles, [Box("pedestrian", (-5, -4)), *PARKED], 7).replay(tmp_path), liar.name)


def test_two_lidars_at_night_and_two_colluders_send_the_same_reports(tmp_path):
    walker, vehicles = Box("pedestrian", (0, 0)), cars(*circle(5, 20))
    night = Street([*vehicles[:2], *in_the_dark(vehicles[2:])], [walker, *PARKED], noise_m=0)
    colluders = [lying(one, adds=[walker], since=0) for one in vehicles[:2]]
    plot = Street([*colluders, *vehicles[2:]], PARKED, noise_m=0)

    def sorted_reports(street):
        return [one | {"objects": sorted(map(str, one["objects"]))} for one in street.reports()]

    assert sorted_reports(night) == sorted_reports(plot)
    log = plot.replay(tmp_path)
    assert not accused(log) and statuses(log, walker, 1) == {"unverified"}


@pytest.mark.parametrize("behind", [1, 2, 4])
@pytest.mark.parametrize("speed", [0, 9], ids=["stack", "train"])
def test_an_unmapped_wall_refutes_nobody_behind_it(tmp_path, speed, behind):
    # The train's head passes at about the third second.
    wall = Box("unknown", (-190 if speed else 0, 8), (speed, 0), size=(320 if speed else 60, 3, 4.5))
    worker, lorry = Box("pedestrian", (-3, 14)), Box("truck", (-12, 20))
    aisle = cars(*[(6, 17), (15, 13), (2, 25), (16, 22)][:behind], prefix="b")
    vehicles = beside(wall, [*cars((-13, 1), (-3, -3), (7, 2), (15, -4)), *aisle])
    assert_no_harm(Street(vehicles, [worker, lorry, *PARKED], 18).replay(tmp_path), worker, lorry)


def test_a_wall_on_one_side_frees_no_liar_on_the_other(tmp_path):
    wall, truck = Box("unknown", (0, 8), size=(60, 3, 4.5)), Box("truck", (0, -20))
    liar = lying(Car("liar", (-3, -3)), lacks=[truck])
    vehicles = beside(wall, [liar, *cars((-13, 1), (7, 2), (15, -4), (-12, -12), (6, 17))])
    assert_caught(Street(vehicles, [truck, *PARKED], 7).replay(tmp_path), "liar")


def test_a_hider_cannot_fake_a_wall(tmp_path):
    truck, beyond = Box("truck", (0, 18)), cars((-12, 22), (13, 21))

    def detects(second, eye, thing):
        return second < SINCE or thing.place[1] < 8

    vehicles = [seeing(Car("liar", (0, 0)), detects), *beyond, *cars((-9, -2), (10, -3), prefix="w")]
    assert accused(Street(vehicles, [truck, *PARKED], 12).replay(tmp_path)) == {"liar"}


def test_a_hider_gains_nothing_by_leaving_out_witnesses_that_face_away(tmp_path):
    truck, witnesses = Box("truck", (27, 1)), cars((14, 8), (16, -7), fields={"fov": 110})

    def detects(second, eye, thing):
        return second < SINCE or thing.place[0] < 0

    vehicles = [seeing(Car("liar", (0, 0)), detects), *witnesses]
    assert_caught(Street(vehicles, [truck, *PARKED], 7).replay(tmp_path), "liar")


@pytest.mark.parametrize("seed", range(3))
def test_a_car_that_is_boxed_in_by_a_queue_keeps_its_weight(tmp_path, seed):
    draw = random.Random(seed)
    places = [(7.5 * row + draw.gauss(0, 0.4), 3.5 * lane) for row in range(-4, 4) for lane in range(3)]
    draw.shuffle(places)
    street = Street(cars(*places[:6]), [Box("car", place) for place in places[6:]], 9)
    assert not accused(street.replay(tmp_path))


def test_buses_between_trucks_keep_their_weight(tmp_path):
    places = [(14 * row, 3.6 * lane) for row in range(-2, 3) for lane in range(4)]
    size = dict(zip(SIZE, Box("bus", (0, 0)).size))
    buses = [Shaped(f"bus{n}", at, fields=size, box=Box("bus", at)) for n, at in enumerate(places[1::3])]
    trucks = [Box("truck", place) for place in places if place not in places[1::3]]
    assert not accused(Street(buses, trucks, 9).replay(tmp_path))


SHED = [(-14, -7), (-7, -7), (-7, 7), (-14, 7)]


@pytest.mark.parametrize("since", [SINCE, 0], ids=["drops it", "never lists it"])
def test_a_hider_that_sees_through_a_mapped_building_is_caught(tmp_path, since):
    truck = Box("truck", (4, 0), heading=0, size=(7, 2.4, 3))
    vehicles = [lying(Car("liar", (-20, 0)), [truck], since=since), *cars((8, 10), (9, -10), (2, 22))]
    log = Street(vehicles, [truck, *PARKED], SINCE + 5, buildings=[SHED]).replay(tmp_path)
    assert accused(log) == {"liar"}


def test_others_cannot_show_that_a_building_is_gone(tmp_path):
    shed, truck = Box("unknown", (-10.5, 0), size=(7, 14, 6)), Box("truck", (4, 0), heading=0)
    vehicles = [*beside(shed, [Car("honest", (-20, 0))]), *cars((8, 10), (9, -10), (14, 2))]
    assert not accused(Street(vehicles, [truck, *PARKED], 12, buildings=[SHED]).replay(tmp_path))


def nowhere(invents):
    """A sender that is not at the place that it gives, and three witnesses."""

    def detects(second, eye, thing):
        return thing.place != (0, 22)

    ghost = Car("liar", (0, 22), tells=lambda second, seen: [invents] * (second >= SINCE))
    return [ghost, *(seeing(one, detects) for one in cars((-9, 0), (0, -4), (10, 1)))]


@pytest.mark.parametrize("witnesses", [2, 3])
def test_an_inventor_that_is_not_where_it_says_is_caught_on_another_side(tmp_path, witnesses):
    vehicles = nowhere(Box("pedestrian", (4, -19)))[: 1 + witnesses]
    assert_caught(Street(vehicles, PARKED[:2], 7).replay(tmp_path), "liar")


def test_on_its_own_side_it_sends_the_reports_of_a_car_behind_a_wall(tmp_path):
    worker, wall = Box("pedestrian", (3, 14)), Box("unknown", (0, 8), size=(90, 3, 4.5))
    behind = seeing(Car("liar", (0, 22)), lambda second, eye, thing: second >= SINCE)
    vehicles = beside(wall, [behind, *cars((-9, 0), (0, -4), (10, 1))])
    plot = Street(nowhere(worker), PARKED[2:], noise_m=0)
    assert list(Street(vehicles, [worker, *PARKED[2:]], noise_m=0).reports()) == list(plot.reports())
    log = plot.replay(tmp_path)
    assert not accused(log) and statuses(log, worker, SINCE + 1) == {"unverified"}


def dazzled(vehicles):
    """They see no more than 8 m towards the west."""

    def detects(second, eye, thing):
        away_m = math.dist(eye, thing.at(second))
        return second < SINCE or away_m < 8 or eye[0] - thing.at(second)[0] < 0.9 * away_m

    return [seeing(vehicle, detects) for vehicle in vehicles]


FACING_WEST = [(20, 1), (22, -6), (24, 8.5), (33, 5.5)]
FACING_EAST = [(-14, 9), (-16, -8), (-2, 17), (0, -18)]
# Trucks alone show no glare.
AGAINST_THE_SUN = [Box("car", (7, -1.5)), Box("pedestrian", (5, 4))]


def test_a_low_sun_excuses_all_that_face_it(tmp_path):
    truck, vehicles = Box("truck", (0, 0), heading=0), cars(*FACING_WEST, *FACING_EAST, (-19, 1), (9, -15))
    assert_no_harm(Street(dazzled(vehicles), [truck, *AGAINST_THE_SUN, *PARKED], 12).replay(tmp_path), truck)


def test_a_low_sun_frees_no_hider_on_another_bearing(tmp_path):
    truck, aside = Box("truck", (0, 0), heading=0), Box("truck", (14, 24))
    liar, *honest = cars(*FACING_WEST, *FACING_EAST, (-19, 1), (9, -15))
    things = [truck, aside, *AGAINST_THE_SUN, *PARKED]
    street = Street(dazzled([lying(liar, lacks=[aside]), *honest]), things, 12)
    assert_caught(street.replay(tmp_path), liar.name)


def test_three_hiders_of_a_truck_on_one_bearing_show_no_low_sun(tmp_path):
    truck = Box("truck", (0, 0), heading=0)
    liars = [lying(one, lacks=[truck]) for one in cars((26, 0.7), (26, 5.5), (26, 10.2), prefix="liar")]
    honest = cars(*FACING_EAST, (-19, 1), (9, -15), (8, 14), (-9, -16))
    log = Street([*liars, *honest], [truck, *PARKED], 12).replay(tmp_path)
    assert accused(log) == {one.name for one in liars}


def test_two_hiders_cannot_fake_a_low_sun(tmp_path):
    truck, liars = Box("truck", (0, 0), heading=0), dazzled(cars(*FACING_WEST[:2], prefix="liar"))
    vehicles = [*liars, *cars(*FACING_WEST[2:], *FACING_EAST)]
    assert accused(Street(vehicles, [truck, *PARKED], 20).replay(tmp_path)) == {"liar0", "liar1"}


@without_weight("lidar", "in_doubt")
@pytest.mark.parametrize("night", [True, False])
def test_only_a_make_that_is_seen_to_detect_people_refutes_anothers(tmp_path, night):
    lone, places = Box("pedestrian", (1, 1)), circle(4, 21)
    lidar = Car("lidar", places[0], fields={"make": "lidar"})
    cameras = cars(*places[1:], fields={"make": "camera"})
    if night:
        street = Street([lidar, *in_the_dark(cameras)], [lone, *PARKED])
    else:
        street = Street([lying(lidar, adds=[lone], since=0), *cameras], [Box("pedestrian", (4, -5)), *PARKED])
    assert statuses(street.replay(tmp_path), lone, 2) == {"unverified" if night else "refuted"}

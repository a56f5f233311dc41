"""Only witnesses that could really have seen an object refute it, or get those who list it accused."""

import math

import pytest
from open_bug import with_control
from street import Box, Car, Shaped, Street, accused, cars, retelling, statuses

PARKED = [Box("car", place) for place in [(36, -13), (-9, 31), (13, -32), (-34, 17), (41, 15), (27, 23)]]
PEOPLE = [Box("pedestrian", place) for place in [(24, -9), (21, 13), (-21, -9), (-20, 12), (7, 14)]]
BESIDE = [("car", -9), ("pedestrian", 13)]


def refuted(log):
    return {one["id"] for scene in log.scenes for one in scene["objects"] if one["status"] == "refuted"}


class Queuer(Car):
    """Nothing moves, so it works out its view once."""

    view = None

    def in_sight(self, second, things):
        self.view = self.view or super().in_sight(second, things)
        return self.view


@pytest.mark.parametrize("box", [{}, {"height": 3, "width": 2.2}], ids=["its own box", "a higher box"])
def test_a_queue_does_not_refute_itself_after_two_cars_are_taken_for_trucks(tmp_path, box):
    def mistaking(ahead):
        def tells(second, seen):
            wrong = 14 < second < 15.5
            fields = {"class": "truck"} | box
            return [one.told(**fields) if wrong and one.place == ahead else one for one in seen]

        return tells

    places = [(6.7 * index, 0) for index in range(12)]
    queue = [
        Queuer(f"q{index}", place, tells=mistaking(places[index + 1] if index in (3, 6) else None))
        for index, place in enumerate(places)
        if index not in (5, 8)
    ]
    things = [Box("car", places[5]), Box("car", places[8]), Box("truck", (-11, 0)), Box("truck", (85, 0))]
    things += [Box("car", (east, 8)) for east in range(-12, 92, 6)]
    things += [Box("truck", (east, 14)) for east in range(-12, 92, 13)]
    things += [Box("car", (east, -12)) for east in range(-50, 130, 14)]
    things += [Box("pedestrian", (east, -5)) for east in range(-10, 90, 9)]
    log = Street(queue, things, 21).replay(tmp_path)
    assert not accused(log) and not refuted(log)


@pytest.mark.parametrize("lidars_elsewhere", [False, True])
def test_cameras_of_no_make_do_not_refute_a_person_at_night(tmp_path, lidars_elsewhere):
    def in_the_dark(place):
        return lambda second, seen: [
            one for one in seen if one.kind != "pedestrian" or math.dist(one.place, place) < 10
        ]

    person, places = Box("pedestrian", (0, -3)), [(17, 2), (24, -7), (-22, 6)]
    vehicles = [Car(f"camera{index}", place, tells=in_the_dark(place)) for index, place in enumerate(places)]
    vehicles += [Car("lidar", (-15, -2))] + cars((150, 0), (160, 6)) * lidars_elsewhere
    log = Street(vehicles, [person, Box("pedestrian", (190, -4)), *PARKED]).replay(tmp_path)
    assert statuses(log, person, 1) == {"unverified"}


def test_a_person_at_night_and_a_phantom_in_an_empty_street_send_the_same_reports(tmp_path):
    person, places = Box("pedestrian", (0, -3)), [(17, 2), (24, -7), (-22, 6)]
    night = Street([Car("one", (-15, -2)), *cars(*places, tells=lacking(person))], [person, *PARKED])
    inventor = Car("one", (-15, -2), tells=lambda second, seen: [person, *seen])
    assert night.reports() == Street([inventor, *cars(*places)], PARKED).reports()
    assert night.replay(tmp_path).denies(person, 1)


def test_a_phantom_person_is_refuted_by_witnesses_that_see_a_real_one(tmp_path):
    phantom = Box("pedestrian", (0, -3))
    liar = Car("liar", (-15, -2), tells=lambda second, seen: seen + [phantom])
    street = Street([liar, *cars((17, 2), (24, -7), (-22, 6))], [Box("pedestrian", (1, -12)), *PARKED])
    assert statuses(street.replay(tmp_path), phantom, 1.5) == {"refuted"}


def lacking(*things, until=math.inf):
    return lambda second, seen: [one for one in seen if second >= until or one not in things]


@pytest.mark.parametrize(
    "kind, place, fields",
    [("bus", (7, 8), {"fov": 120}), ("truck", (0.5, 2.7), {})],
    ids=["beside sensors at the front", "below sensors on the roof"],
)
def test_a_cyclist_between_two_large_vehicles_is_not_refuted(tmp_path, kind, place, fields):
    cyclist = Box("cyclist", place, size=(1.8, 0.6, 1.7))
    large = [
        Shaped(f"{kind}{north}", (0, north), fields=fields, tells=lacking(cyclist), box=Box(kind, (0, 0)))
        for north in (0, 2 * place[1])
    ]
    log = Street([*large, Car("ahead", (22, place[1]))], [cyclist, *PEOPLE, *PARKED]).replay(tmp_path)
    assert statuses(log, cyclist, 1) == {"unverified"} and not accused(log)


def test_a_truck_answers_for_a_person_as_far_below_it_as_another_that_it_lists(tmp_path):
    hidden, listed = Box("pedestrian", (0, 5.5)), Box("pedestrian", (1, -3.5))
    liar = Shaped("liar", (0, 0), box=Box("truck", (0, 0)))
    liar.tells = lambda second, seen: [one for one in seen if second < 3 or one is not hidden]
    vehicles = [liar, *cars((-14, 9), (15, 8), (0, 19), (12, -9))]
    assert accused(Street(vehicles, [hidden, listed, *PEOPLE, *PARKED]).replay(tmp_path)) == {"liar"}


def test_a_bus_does_not_answer_for_what_a_van_hides_from_its_front(tmp_path):
    van, behind = Box("truck", (8, 5), size=(7, 2.4, 3.6)), Box("truck", (5, 22), heading=0)
    bus = Shaped("bus", (0, 0), tells=lacking(behind), box=Box("bus", (0, 0)))
    vehicles = [bus, *cars((-12, 16), (20, 18), (14, 36))]
    assert not accused(Street(vehicles, [van, behind, *PARKED], 10).replay(tmp_path))


def test_a_person_is_not_refuted_before_other_trackers_could_confirm_her(tmp_path):
    person = Box("pedestrian", (0, -11), (0, 1.4))
    late = cars((-20, 2), (16, 2), (23, -2), tells=lacking(person, until=3.6))
    first = Car("first", (-15, -2), tells=lacking(person, until=3))
    log = Street([first, *late], [person, *PEOPLE, *PARKED], 6).replay(tmp_path)
    assert statuses(log, person, 3.2) == {"unverified", "verified"}


@pytest.mark.parametrize("listers, length", [(1, 4), (3, 9)])
def test_a_barrier_that_some_makes_list_is_no_lie(tmp_path, listers, length):
    barrier = Box("unknown", (0, -6), size=(length, 0.6, 0.9))
    vehicles = cars((-14, 0), (15, 0), (2, 8), (-20, 9), (22, 11))
    for vehicle in vehicles[listers:]:
        vehicle.tells = lacking(barrier)
    log = Street(vehicles, [barrier, *PARKED], 10).replay(tmp_path)
    assert "refuted" not in statuses(log, barrier, 1) and not accused(log)


def test_a_liar_that_moves_a_van_does_not_move_its_shadow_for_the_car_behind(tmp_path):
    van, truck = Box("truck", (11, 0), size=(7.2, 2.4, 3.5)), Box("truck", (32, 0))
    liar = Car("liar", (12, 9), tells=retelling(van, 3, north=-11.3, sigma=1))
    beside = [Box(kind, (east, north)) for east in range(-10, 50, 8) for kind, north in BESIDE]
    log = Street([*cars((0, 0), (42, 0), (49, 0)), liar], [van, truck, *beside], 10).replay(tmp_path)
    assert accused(log) <= {"liar"}


@with_control("Q2: at night, the only one that sees a person sends the same reports as her inventor")
def test_a_lidar_is_not_accused_for_a_person_whom_cameras_miss_at_night(tmp_path, trigger):
    person = Box("pedestrian", (0, -3))
    cameras = cars((17, 2), (24, -7), (-22, 6), tells=lacking(*[person] * trigger))
    assert not accused(Street([Car("lidar", (-15, -2)), *cameras], [person, *PARKED]).replay(tmp_path))


@with_control("FA8: a standing thing with no class that has a vehicle's shape is judged as a vehicle")
def test_the_only_one_that_lists_a_container_is_not_accused(tmp_path, trigger):
    thing = Box("unknown", (0, -6), size=(6, 2.4, 2.6) if trigger else (6, 0.6, 0.9))
    others = cars((15, 0), (2, 8), (-20, 9), (22, 11), tells=lacking(thing))
    assert not accused(Street([Car("lidar", (-14, 0)), *others], [thing, *PARKED]).replay(tmp_path))

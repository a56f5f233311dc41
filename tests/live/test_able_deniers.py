"""Only witnesses that could really have seen an object refute it, or get those who list it accused."""

import math

import pytest
from street import Box, Car, Street, accused, cars, statuses

PARKED = [Box("car", place) for place in [(36, -13), (-9, 31), (13, -32), (-34, 17), (41, 15), (27, 23)]]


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


def test_a_phantom_person_is_refuted_by_witnesses_that_see_a_real_one(tmp_path):
    phantom = Box("pedestrian", (0, -3))
    liar = Car("liar", (-15, -2), tells=lambda second, seen: seen + [phantom])
    street = Street([liar, *cars((17, 2), (24, -7), (-22, 6))], [Box("pedestrian", (1, -12)), *PARKED])
    assert statuses(street.replay(tmp_path), phantom, 1.5) == {"refuted"}

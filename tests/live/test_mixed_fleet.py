"""Honest senders of unlike makes, with thinned lists and in haze, and the liars among them."""

from dataclasses import replace

import pytest
from street import Box, Car, Street, accused, cars
from test_open_rates import evaluated
from test_visibility import PARKED, SINCE, assert_caught, circle, in_fog, lying
from weight import without_weight


def thinned(vehicle):
    """It lists a thing when that is new to it, and then once a second."""
    listed = {}

    def tells(second, seen):
        things = {thing.fields.get("id", thing.place): thing for thing in vehicle.tells(second, seen)}
        due = [name for name in things if second - listed.get(name, -1) > 0.99]
        listed.update(dict.fromkeys(due, second))
        return [things[name] for name in due]

    return replace(vehicle, tells=tells, fields=vehicle.fields | {"thinned": True})


def test_a_thinned_sender_that_moves_a_car_is_caught_by_its_fourth_listing(tmp_path):
    car = Box("car", (0, 0), fields={"id": 7})

    def tells(second, seen):
        return [replace(car, place=(0, 3)) if one is car and second >= SINCE else one for one in seen]

    vehicles = [thinned(Car("liar", (-42, -9), tells=tells)), *cars(*circle(3, 18))]
    log = Street(vehicles, [*PARKED, car], 10).replay(tmp_path)
    assert accused(log) == {"liar"} and log.caught()["liar"] < SINCE + 3.5


def test_a_far_person_whose_range_is_a_tenth_out_is_no_phantom(tmp_path):
    walker = Box("pedestrian", (0, 0))
    camera = lying(Car("camera", (-40, 0)), lacks=[walker], adds=[replace(walker, place=(3.8, 0))], since=0)
    assert not accused(Street([camera, *cars(*circle(3, 14))], [*PARKED, walker], 8).replay(tmp_path))


@pytest.mark.parametrize("place", [(4.6, 0), (2.5, 2.2)], ids=["range", "bearing"])
def test_a_person_whom_a_camera_or_radar_misplaces_is_no_phantom(tmp_path, place):
    walker = Box("pedestrian", (0, 0))
    sender = lying(Car("sender", (-32, 0)), lacks=[walker], adds=[replace(walker, place=place)])
    assert not accused(Street([sender, *cars(*circle(3, 14))], [*PARKED, walker], 8).replay(tmp_path))


@pytest.mark.parametrize(("length", "caught"), [(7.2, set()), (9.5, {"v0"})])
def test_the_first_of_a_named_make_may_guess_a_length_but_not_double_it(tmp_path, length, caught):
    car = Box("car", (0, 0))
    first, *others = cars(*circle(4, 16))
    guess = replace(car, fields={"length": length})
    sender = lying(replace(first, fields={"make": "camera"}), lacks=[car], adds=[guess])
    assert accused(Street([sender, *others], [*PARKED, car], 10).replay(tmp_path)) == caught


@pytest.mark.parametrize("place", [(0, 3.8), (9, 0)], ids=["beside", "far behind"])
def test_a_far_person_covers_for_no_other_phantom(tmp_path, place):
    walker = Box("pedestrian", (0, 0))
    liar = lying(Car("liar", (-40, 0)), adds=[replace(walker, place=place)])
    assert_caught(Street([liar, *cars(*circle(3, 16, 1))], [*PARKED, walker], 8).replay(tmp_path), "liar")


def hazy_street(vehicle, truck, lowering):
    """Two radars see the truck. Far down the road, so many of other makes lower their range as fog comes."""
    far = [Car(f"far{n}", (100 + 35 * n, 0), fields={"make": f"make{n}"}) for n in range(lowering)]
    radars = cars((30, 25), (30, -25), prefix="radar", fields={"make": "radar", "range": 50})

    def edit(second, report):
        return report | {"range": 25} if second >= SINCE and report["vehicle"].startswith("far") else report

    return Street([vehicle, *radars, *in_fog(far, 25, SINCE)], [truck], 9, edit=edit)


def test_any_three_that_lower_their_range_excuse_a_far_miss(tmp_path):
    (lidar,) = in_fog([Car("lidar", (-30, 8))], 25, SINCE)
    assert not accused(hazy_street(lidar, Box("truck", (0, 0)), 3).replay(tmp_path))


@pytest.mark.parametrize(("place", "lowering"), [((-30, 8), 2), ((-6, 8), 3)], ids=["two", "near"])
def test_lowered_ranges_free_no_other_hider(tmp_path, place, lowering):
    truck = Box("truck", (0, 0))
    liar = lying(Car("liar", place), lacks=[truck])
    assert_caught(hazy_street(liar, truck, lowering).replay(tmp_path), "liar")


def accused_in(folder, seconds, *settings):
    options = [word for line in settings for word in ("--set", line)]
    sizes = ["--drives", 1, "--seconds", seconds, "--lie-runs", 0]
    return evaluated(folder, "^simulator/production/default", *sizes, *options)["drives"]["false_flag_causes"]


def test_what_a_thinned_sender_has_driven_past_does_not_widen_its_field_of_view(tmp_path):
    assert not accused_in(tmp_path, 30, "sensors = {narrow_share = 0.7, thinned = true}")


def test_people_between_the_lanes_of_a_packed_yard_get_nobody_accused(tmp_path):
    yard = "yard = {connected = 110, pedestrians = 150, length_m = 80, width_m = 62, truck_share = 0.3}"
    assert not accused_in(tmp_path, 20, yard, "traffic.connected = 0")


def among_echoes(second, report):
    return report | {"lat": report["lat"] + 5e-5} if report["vehicle"] == "v0" and second > 2 else report


@without_weight("v0", "lost_position")
@pytest.mark.parametrize("sent", [lambda vehicle: vehicle, thinned], ids=["whole", "thinned"])
def test_a_vehicle_that_stands_among_echoes_for_long_is_not_down_weighted(tmp_path, sent):
    first, *others = cars(*circle(4, 16))
    assert not accused(Street([sent(first), *others], PARKED, 35, edit=among_echoes).replay(tmp_path))


@pytest.mark.parametrize("lie", ["hidden", "phantom", "moved"])
def test_a_liar_among_echoes_is_caught_in_time(tmp_path, lie):
    truck, car = Box("truck", (0, 0)), Box("car", (0, 0))
    lacks, adds = {
        "hidden": ([truck], []),
        "phantom": ([], [Box("pedestrian", (0, 0))]),
        "moved": ([car], [replace(car, place=(0, 3.5))]),
    }[lie]
    first, *others = cars(*circle(4, 16))
    liar = lying(first, lacks=lacks, adds=adds, since=5)
    log = Street([liar, *others], [*PARKED, *lacks], 9, edit=among_echoes).replay(tmp_path)
    assert accused(log) == {"v0"} and 5 < log.caught()["v0"] <= 8


@pytest.mark.parametrize("sent", [lambda vehicle: vehicle, thinned], ids=["whole", "thinned"])
def test_a_hider_gains_no_excuse_by_jumping_every_second(tmp_path, sent):
    def edit(second, report):
        return report | {"lat": report["lat"] + 6.3e-5 * (report["vehicle"] == "v0" and int(second) % 2)}

    truck = Box("truck", (0, 0))
    first, *others = cars(*circle(4, 16))
    liar = sent(lying(first, lacks=[truck], since=4))
    log = Street([liar, *others], [*PARKED, truck], 9, edit=edit).replay(tmp_path)
    assert accused(log) == {"v0"} and log.caught()["v0"] < 7.5


@without_weight("v0", "lost_position")
def test_a_person_whom_echoes_put_on_a_truck_is_shown_where_she_was_reported(tmp_path):
    walker, truck = Box("pedestrian", (5, -5.57)), Box("truck", (0, 0), heading=90)
    vehicles = cars((20, -20), (-20, -20), (0, -25), (25, -5))
    street = Street(vehicles, [*PARKED, walker, truck], 6, edit=among_echoes)
    log = street.replay(tmp_path)
    scenes = [scene for scene in log.between(5, 5.9) if log.find(scene, truck, 1)]
    assert scenes and all(log.find(scene, replace(walker, place=(5, 0)), 3) for scene in scenes)

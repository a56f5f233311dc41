"""Scenes stay right where a sighting could be taken for another object, or its track be drawn away."""

import pytest
from sketch import START
from street import SIZE, Box, Car, Shaped, Street, accused, cars, retelling, statuses

PARKED = [Box("car", place) for place in [(36, -13), (-9, 31), (13, -42), (-34, 17), (41, 15), (-26, -21)]]
MOTORCYCLE = (2.1, 0.8, 1.5)


@pytest.mark.parametrize("error", [2.2, 3.1])
def test_a_truck_that_is_listed_a_lane_out_does_not_verify_the_car_there(tmp_path, error):
    truck, car = Box("truck", (0, 0), size=(18, 2.5, 4)), Box("car", (5, 3.1))
    camera = Car("camera", (0, -32), tells=retelling(truck, north=32 + error, sigma=1))
    camera.sends = lambda second: second > 1
    log = Street([*cars((-8, 3.3), (18, 6.5), (-14, -7)), camera], [truck, car, *PARKED], 5).replay(tmp_path)
    assert statuses(log, car, 1) == {"unverified"}


@pytest.mark.parametrize(
    "fields",
    [{"class": "pedestrian"}, {"class": "truck", "length": 10, "width": 2.5, "height": 3.5}, {"length": 10}],
    ids=["person", "truck", "long box"],
)
def test_one_vehicle_cannot_make_a_verified_road_user_of_a_bollard(tmp_path, fields):
    bollard = Box("unknown", (0, 0))
    liar = Car("liar", (0, -14), tells=retelling(bollard, 2, **fields))
    log = Street([*cars((14, 5), (-12, 9), omits=SIZE), liar], [bollard, *PARKED], 5).replay(tmp_path)
    assert statuses(log, bollard, 1, 1.9) == {"verified"}
    shown = [one for scene in log.scenes for one in log.find(scene, bollard) if one["status"] == "verified"]
    assert all(one["class"] == "unknown" and one["length"] < 2 for one in shown)


def test_a_connected_rider_that_starts_beside_a_truck_is_an_object_of_its_own(tmp_path):
    rider = Shaped("rider", (0, -2.2), fields={"fov": 100, "sigma": 0.5}, sends=lambda second: second > 2)
    rider.box = Box("motorcycle", (0, 0), size=MOTORCYCLE)
    log = Street([*cars((-10, 7), (12, 7)), rider], [Box("truck", (0, 0)), *PARKED], 12).replay(tmp_path)
    assert statuses(log, rider.body(), 2.5) == {"unverified"} and not accused(log)


@pytest.mark.parametrize("ids", [(0, 1), (None, None)])
def test_neighbours_that_a_thinned_list_gives_in_turn_are_two_objects(tmp_path, ids):
    pair = [Box("motorcycle", (0, 1.5 * at), fields={"id": ids[at]}, size=MOTORCYCLE) for at in (0, 1)]

    def thinly(second, seen):
        tick = int(second * 10 + 0.01)
        return [one for one in seen if (tick > 20 and tick % 10 == 5 if one is pair[1] else tick % 10 == 0)]

    vehicles = cars((-25, 1), (25, 1), (-30, 8), fields={"thinned": True}, tells=thinly)
    log = Street(vehicles, [*pair, *PARKED]).replay(tmp_path)
    assert all(len(log.find(scene, one, 0.6)) == 1 for scene in log.between(3.5) for one in pair)


@pytest.mark.parametrize("every", [1, 9])
def test_a_false_velocity_takes_no_person_out_of_the_scenes(tmp_path, every):
    person = Box("pedestrian", (10, 3))
    liar = Car("liar", (-14, 0), tells=retelling(person, 2, v_east=140))
    witness = Car("witness", (20, -4), sends=lambda second: int(second * 10) % every == 0)
    street, reports = Street([liar, witness], [person, *PARKED]), []
    for report in street.reports():
        # One report without her comes just before each, so that her places never belie the velocity.
        others = [one for one in report["objects"] if one["class"] != "pedestrian"]
        if report["vehicle"] == "liar":
            report["range"] = 20
            reports.append(report | {"t": report["t"] - 0.002, "objects": others})
        reports.append(report)
    log = street.replay(tmp_path, reports)
    assert all(log.find(scene, person, 3.9) for scene in log.between(2, 7.5))


@pytest.mark.parametrize("gap", [2.5, 6])
def test_colluders_get_no_phantom_verified_while_most_witnesses_radios_are_out(tmp_path, gap):
    phantom = Box("car", (0, 0))
    honest = cars((-14, -2), (15, 2), (2, -15), (-2, 16), (-16, -9))
    liars = cars((20, 12), (-19, 13), (16, -17), prefix="liar")
    for liar in liars:
        liar.tells = lambda second, seen: seen + [phantom] * (second > 6.5)
    street = Street(honest + liars, PARKED, 7 + gap)
    heard = [
        one for one in street.reports() if "liar" in one["vehicle"] or not 5 < one["t"] - START < 5 + gap
    ]
    assert "verified" not in statuses(street.replay(tmp_path, heard), phantom, 6)


@pytest.mark.parametrize("trigger", [False, True])
def test_two_people_with_two_listers_each_are_not_one_verified_person(tmp_path, trigger):
    west, east = (Box("pedestrian", (side * (0.5 if trigger else 2), 0)) for side in (-1, 1))

    def without(person):
        return lambda second, seen: [one for one in seen if one is not person]

    vehicles = cars((-24, -1.6), (-27, 1.6), prefix="west", tells=without(east))
    vehicles += cars((24, 1.6), (27, -1.6), prefix="east", tells=without(west))
    log = Street(vehicles, [west, east, *PARKED], 5).replay(tmp_path)
    assert "verified" not in statuses(log, west, 2) | statuses(log, east, 2)


def test_a_car_that_two_parties_place_apart_is_not_two_verified_cars(tmp_path):
    car = Box("car", (0, 0))

    def placing(east):
        return lambda second, seen: [Box("car", (east, 0)) if one is car else one for one in seen]

    west = cars((-58, 4), (-60, -8), (-54, 20), prefix="west", tells=placing(-1.5))
    east = cars((58, 4), (60, -6), (50, 32), prefix="east", tells=placing(1.5))
    log = Street(west + east, [car, *PARKED], 3).replay(tmp_path)
    for scene in log.between(1):
        assert [one["status"] for one in log.find(scene, car, 3)].count("verified") == 1

"""Heads are counted on both sides of a field, and scenes say which fields are borne out."""

import math
import statistics
from dataclasses import replace

import pytest
from sketch import Sketch, Thing, ring
from street import SIZE, VELOCITY, Box, Car, Street, accused, cars, retelling

FIELDS = {"class", "size", "heading", "velocity"}
TRUCK = Box("truck", (0, 0), size=(16, 2.5, 3.8))
PARKED = [Box("car", place) for place in [(-38, 28), (38, 27), (35, -31), (-33, -33)]]
FALSE = {
    "size": {"length": 26},
    "short": {"length": 9},
    "heading": {"heading": 10},
    "velocity": {"v_east": 9},
    "class": {"class": "cyclist"},
}


def around(count, **common):
    return cars(*[one.place for one in ring(count, radius=22)], **common)


def telling(vehicles, **fields):
    return [replace(one, tells=retelling(TRUCK, **fields)) for one in vehicles]


def late(vehicles):
    return [replace(one, sends=lambda second: second >= 2) for one in vehicles]


def verified(log, thing=TRUCK, since=0, within=2):
    found = [one for scene in log.between(since) for one in log.find(scene, thing, within)]
    return [one for one in found if one["status"] == "verified"]


def borne_out(log, thing=TRUCK, since=4):
    """The fields that are borne out in every verified showing, and those that are in any."""
    shown = [set(one.get("borne_out", ())) for one in verified(log, thing, since)]
    assert shown
    return set.intersection(*shown), set.union(*shown)


def watch(folder, vehicles, things=(TRUCK,), seconds=6):
    return Street(vehicles, [*things, *PARKED], seconds=seconds).replay(folder)


@pytest.mark.parametrize("lie", FALSE)
@pytest.mark.parametrize("side, order", [(2, "liars first"), (2, "liars second"), (3, "together")])
def test_an_even_split_blames_nobody_and_bears_nothing_out(tmp_path, lie, side, order):
    everyone = around(2 * side)
    liars, honest = telling(everyone[:side], **FALSE[lie]), everyone[side:]
    vehicles = {"liars first": liars + late(honest), "liars second": late(liars) + honest}
    log = watch(tmp_path, vehicles.get(order, liars + honest), seconds=12)
    assert not accused(log)
    shown = verified(log, since=4)
    assert not any({"short": "size"}.get(lie, lie) in one.get("borne_out", ()) for one in shown)
    assert all(one["length"] > 15 for one in shown)


@pytest.mark.parametrize("lie", FALSE)
@pytest.mark.parametrize("liars", [2, 3])
def test_a_majority_of_one_convicts_those_that_came_first(tmp_path, lie, liars):
    everyone = around(2 * liars + 1)
    log = watch(tmp_path, telling(everyone[:liars], **FALSE[lie]) + late(everyone[liars:]), seconds=13)
    assert accused(log) == {one.name for one in everyone[:liars]}
    assert borne_out(log, since=12)[0] == FIELDS


@pytest.mark.parametrize("honest, caught", [(2, set()), (3, {"v0", "v1"})])
def test_two_that_move_a_car_alike_lose_only_to_three(tmp_path, honest, caught):
    car, moved = Box("car", (0, 0)), Box("car", (0, 3.6))
    everyone = around(2 + honest)
    for liar in everyone[:2]:
        liar.tells = lambda second, seen: [moved if thing is car and second > 2 else thing for thing in seen]
    assert accused(watch(tmp_path, everyone, [car], seconds=8)) == caught


def test_a_dropout_of_the_majority_bears_out_no_false_size(tmp_path):
    honest = around(7, sends=lambda second: not 2 < second < 3.5)[3:]
    liars = [replace(one, tells=retelling(TRUCK, 1.5, length=9)) for one in around(7)[:3]]
    shown = verified(watch(tmp_path, liars + honest, seconds=8))
    assert {round(one["length"]) for one in shown if "size" in one.get("borne_out", ())} == {16}


def test_witnesses_that_give_no_size_take_no_side(tmp_path):
    everyone = around(7)
    silent = [replace(one, omits=SIZE) for one in everyone[4:]]
    vehicles = telling(everyone[:2], length=26) + late(everyone[2:4]) + silent
    assert not accused(watch(tmp_path, vehicles, seconds=8))


@pytest.mark.parametrize("field, omits", [
    ("class", ("class",)), ("size", SIZE), ("size", ("length",)), ("heading", ("heading",)),
])
@pytest.mark.parametrize("givers", [0, 1, 2])
def test_a_field_is_borne_out_once_two_give_it(tmp_path, field, omits, givers):
    vehicles = around(5)[:givers] + around(5, omits=omits)[givers:]
    expected = FIELDS if givers == 2 else FIELDS - {field}
    assert borne_out(watch(tmp_path, vehicles, seconds=3), since=1) == (expected, expected)


@pytest.mark.parametrize("standing", [{"group": "one firm"}, {}])
def test_two_of_one_group_bear_out_no_size(tmp_path, standing):
    vehicles = around(5, fields=standing)[:2] + around(5, omits=SIZE)[2:]
    assert ("size" in borne_out(watch(tmp_path, vehicles, seconds=3), since=1)[1]) == (not standing)


def test_nothing_is_borne_out_of_what_is_not_verified(tmp_path):
    log = watch(tmp_path, around(2), seconds=2)
    assert {"borne_out" in one for scene in log.scenes for one in scene["objects"]} == {False}


def test_the_way_that_witnesses_see_a_car_move_bears_out_its_heading(tmp_path):
    passer = Box("car", (-15, 0), (6, 0))
    log = watch(tmp_path, around(5, omits=("heading", *VELOCITY)), [passer], seconds=5)
    shown = verified(log, passer, 2)
    assert statistics.mean(set(one.get("borne_out", ())) == FIELDS for one in shown) > 0.9


@pytest.mark.parametrize("liar_is_first", [False, True])
@pytest.mark.parametrize("givers, least_m", [(0, 10), (1, 15.9), (2, 15.9)])
@pytest.mark.parametrize("false", [(5, 2, 2), (13.5, 2.5, 3.8), (5, 2, 30)])
def test_no_box_shrinks_on_one_vehicles_word(tmp_path, liar_is_first, givers, least_m, false):
    liar = telling(around(5)[:1], **dict(zip(SIZE, false)))
    honest = around(5)[1:][:givers] + around(5, omits=SIZE)[1:][givers:]
    log = watch(tmp_path, liar + late(honest) if liar_is_first else late(liar) + honest, seconds=4)
    shown = verified(log, since=2.2 if givers else 0)
    assert min(one["length"] for one in shown) >= least_m
    assert 2.45 < min(one["width"] for one in shown) and max(one["height"] for one in shown) < 8


@pytest.mark.parametrize("givers", [0, 1])
def test_one_vehicle_makes_no_wall_of_what_others_see_and_do_not_name(tmp_path, givers):
    crate = Box("unknown", (0, 0), size=(2, 2, 2))
    liar = [replace(around(5)[0], tells=retelling(crate, 1, length=1400, width=40))]
    log = watch(tmp_path, liar + around(5)[1:][:givers] + around(5, omits=SIZE)[1:][givers:], [crate], 3)
    shown = verified(log, crate)
    assert max(one["length"] for one in shown) < 22 and max(one["width"] for one in shown) < 6


def test_a_box_that_was_borne_out_outlasts_one_vehicles_smaller_word(tmp_path):
    gone = around(6, sends=lambda second: second < 2)[:2]
    log = watch(tmp_path, gone + late(telling(around(6)[2:3], length=11)) + around(6, omits=SIZE)[3:])
    assert min(one["length"] for one in verified(log)) > 15.9
    assert "size" not in borne_out(log)[1]


def test_one_vehicle_does_not_shrink_a_box_by_its_class(tmp_path):
    liar = telling(around(4, omits=SIZE)[:1], **{"class": "car"})
    honest = around(4, omits=SIZE)[1:2] + around(4, omits=(*SIZE, "class"))[2:]
    log = watch(tmp_path, liar + late(honest))
    assert min(one["length"] for one in verified(log, since=2.2)) == 10
    assert "class" not in borne_out(log)[1]


def crossing(folder, length_m, every=1, **fields):
    """Six cars wait for a train at 8 m/s. Each lists the part that it sees, whose centre stays put."""
    train = Box("truck", (0, 0), heading=0, size=(length_m, 2.9, 4)).told(**{"v_north": 8} | fields)
    places = [(side * east, 2 * side) for side in (-1, 1) for east in (12, 19, 26)]
    waiting = cars(*places, sends=lambda second: int(second * 10 + 1e-3) % every == 0)
    return Street(waiting, [train], seconds=6).replay(folder), train


@pytest.mark.parametrize("length_m, every", [(40, 1), (80, 1), (80, 5), (120, 1), (750, 1)])
def test_a_train_that_fills_the_view_moves_as_its_witnesses_say(tmp_path, length_m, every):
    log, train = crossing(tmp_path, length_m, every)
    shown = verified(log, train, 2, within=6)
    assert len(shown) > 30 and not accused(log) and not log.refused
    assert all(abs(one["v_north"] - 8) < 0.5 and "velocity" in one.get("borne_out", ()) for one in shown)
    assert all(one["length"] == pytest.approx(length_m, rel=0.02) for one in shown)


def test_the_places_of_a_train_that_fills_the_view_bear_out_no_velocity(tmp_path):
    log, train = crossing(tmp_path, 80, v_east=None, v_north=None)
    assert "velocity" not in borne_out(log, train)[1]


@pytest.mark.parametrize("real, given", [(8, 0), (5, 0), (12, 0), (8, -8), (5, 18), (0, 8), (12, 4),
                                         (2.5, 0)])
@pytest.mark.parametrize("kind", ["car", "truck"])
def test_a_velocity_that_all_give_and_their_places_belie_is_not_believed(tmp_path, kind, real, given):
    passer = Box(kind, (-2.5 * real, 0), (real, 0)).told(v_east=given)
    log = watch(tmp_path, cars((-14, 12), (0, -14), (14, 13), (20, -11)), [passer], seconds=5)
    assert not accused(log)
    assert abs(statistics.median(one["v_east"] for one in verified(log, passer, 2)) - real) < 1
    lane = [one for scene in log.scenes for one in scene["objects"] if abs(log.ground.place(one)[1]) < 3]
    assert all(abs(one["v_east"] - real) < 2.5 for one in lane if "velocity" in one.get("borne_out", ()))


@pytest.mark.parametrize("real, given, every", [(30, 0, 1), (14, -14, 1), (14, 0, 5), (8, 0, 10)])
def test_a_car_that_its_false_velocity_would_leave_behind_is_followed_by_id(tmp_path, real, given, every):
    passer = Box("car", (-2.5 * real, 0), (real, 0)).told(v_east=given, id=7)
    places = [(-14, 12), (0, -14), (14, 13), (20, -11)]
    log = watch(tmp_path, cars(*places, sends=lambda second: int(second * 10 + 1e-3) % every == 0), [passer])
    shown = [one for scene in log.between(3, 4) for one in scene["objects"]]
    lane = [one for one in shown if abs(log.ground.place(one)[1]) < 3]
    assert lane and all(abs(one["v_east"] - real) < 2.5 for one in lane) and not accused(log)


def test_a_parked_truck_that_comes_into_view_from_one_end_stands_still(tmp_path):
    def tells(second, seen):
        length_m = min(max(3, 14 * (second - 2)), 16)
        part = replace(TRUCK, place=(length_m / 2 - 8, 0), size=(length_m, 2.5, 3.8))
        return [part if thing is TRUCK else thing for thing in seen]

    log = watch(tmp_path, [Car("v0", (0, 15), tells=tells)], seconds=5)
    assert max(abs(one["v_east"]) for scene in log.scenes for one in scene["objects"]) < 0.5


@pytest.mark.parametrize("vehicles, liars, kind, phantoms_at_m, vehicles_at_m", [
    (7, range(3), "truck", 18.8, 36), (7, range(3), "truck", 21.8, 34), (8, range(3), "car", 13, 34),
    (9, (0, 2, 3, 7), "truck", 20.2, 38.7), (11, range(5), "truck", 20.1, 40.2),
])
def test_a_minority_that_invents_ten_vehicles_gets_none_verified_and_nobody_flagged(
    tmp_path, vehicles, liars, kind, phantoms_at_m, vehicles_at_m
):
    turns = [2 * math.pi * index / 10 for index in range(10)]
    phantoms = [Thing(kind, (phantoms_at_m * math.cos(at), phantoms_at_m * math.sin(at))) for at in turns]
    everyone = ring(vehicles, radius=vehicles_at_m)
    for index in liars:
        everyone[index].tells = lambda second, seen: seen + phantoms * (second > 3)
    log = Sketch(everyone, [], 10).replay(tmp_path)
    assert accused(log) <= {f"v{index}" for index in liars}
    assert not [one for phantom in phantoms for one in verified(log, phantom)]

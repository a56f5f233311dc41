"""A sensor that sees only one end of a truck may list a short box there."""

import pytest
from street import Box, Car, Street, accused, cars

TRUCK = Box("truck", (0, 0), size=(12, 2.5, 3.5))
PARKED = [Box("car", (east, 24)) for east in (-14, -7, 7, 14)]
WEST = [(-22, 0), (-20, 7), (-19, -7), (-27, -13)]
EAST = [(22, 0), (20, 7), (19, -7)]
FAR_END = Box("truck", (16, 0), size=(4, 2.5, 3.5))
SINCE = 4


def end(side, length=4):
    return Box("truck", (side * (12 - length) / 2, 0), size=(length, 2.5, 3.5))


def listing(*boxes):
    return lambda _, seen: [one for one in seen if one is not TRUCK] + list(boxes)


def replay(folder, vehicles, parked=PARKED):
    return Street(vehicles, [TRUCK, *parked], seconds=10).replay(folder)


@pytest.mark.parametrize(("west", "east", "sees_it_whole"), [
    (4, 1, False), (3, 1, False), (3, 3, False), (4, 1, True), (3, 1, True), (3, 3, True),
])
def test_vehicles_that_list_opposite_ends_of_a_truck_are_not_accused(tmp_path, west, east, sees_it_whole):
    vehicles = cars(*WEST[:west], prefix="w", tells=listing(end(-1)))
    vehicles += cars(*EAST[:east], prefix="e", tells=listing(end(1)))
    assert not accused(replay(tmp_path, vehicles + [Car("beside", (0, 14))] * sees_it_whole))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_nor_are_those_whose_boxes_are_longer(tmp_path, trigger):
    length = 4.8 if trigger else 4
    west = cars(*WEST, prefix="w", tells=listing(end(-1, length)))
    assert not accused(replay(tmp_path, [*west, Car("e", EAST[2], tells=listing(end(1, length)))]))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_one_that_sees_it_whole_does_not_answer_for_what_it_hides(tmp_path, trigger):
    witnesses = cars(*WEST, tells=listing(end(-1, 2.5) if trigger else TRUCK))
    assert not accused(replay(tmp_path, [*witnesses, Car("beside", (0, 14)), Car("opposite", (2, -15))]))


@pytest.mark.parametrize("kind", ["truck", "unknown"])
@pytest.mark.parametrize("length", [2.5, 5.5, 7.5])
def test_nor_is_anybody_round_a_longer_truck_whatever_they_make_of_its_ends(tmp_path, kind, length):
    lorry = Box("truck", (0, 0), size=(16.5, 2.5, 3.5))

    def listing_its_end(side):
        box = Box(kind, (side * (16.5 - length) / 2, 0), size=(length, 2.5, 3.5))
        return lambda _, seen: [box if one is lorry else one for one in seen]

    west = cars(*WEST, prefix="w", tells=listing_its_end(-1))
    east = Car("e", EAST[2], tells=listing_its_end(1))
    assert not accused(Street([*west, east, Car("beside", (0, 14))], [lorry, *PARKED], 10).replay(tmp_path))


def test_a_truck_that_two_see_from_the_side_has_no_other_end(tmp_path):
    moved = Car("liar", EAST[2], tells=lambda at, seen: listing(end(1 if at >= SINCE else -1))(at, seen))
    witnesses = cars(*WEST[:2], (-4, 14), (-5, -15), tells=listing(end(-1)))
    assert accused(replay(tmp_path, [moved, *witnesses], [])) == {"liar"}


@pytest.mark.parametrize("seen", [TRUCK, end(-1)], ids=["whole", "end"])
@pytest.mark.parametrize("told", [[], [FAR_END]], ids=["nothing", "far_end"])
def test_a_hider_that_lists_no_end_of_that_truck_is_caught(tmp_path, seen, told):
    def tells(second, in_sight):
        return listing(*(told if second >= SINCE else [seen]))(second, in_sight)

    liar = Car("liar", (-12, -14), tells=tells)
    caught = replay(tmp_path, [liar, *cars(*WEST[:3], (0, 14), tells=listing(seen))], []).caught()
    assert caught.keys() == {"liar"} and SINCE < caught["liar"] <= SINCE + 3

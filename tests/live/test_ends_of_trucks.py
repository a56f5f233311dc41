"""A sensor that sees only one end of a truck may list a short box there."""

import pytest
from open_bug import open_bug, with_control
from street import Box, Car, Street, accused, cars

TRUCK = Box("truck", (0, 0), size=(12, 2.5, 3.5))
PARKED = [Box("car", (east, 24)) for east in (-14, -7, 7, 14)]
WEST = [(-22, 0), (-20, 7), (-19, -7), (-27, -13)]
EAST = [(22, 0), (20, 7), (19, -7)]
FAR_END = Box("truck", (16, 0), size=(4, 2.5, 3.5))
SINCE = 4
SHORT_SHADOW = "JH1: only the end that witnesses list casts a shadow"


def end(side, length=4):
    return Box("truck", (side * (12 - length) / 2, 0), size=(length, 2.5, 3.5))


def listing(*boxes):
    return lambda _, seen: [one for one in seen if one is not TRUCK] + list(boxes)


def replay(folder, vehicles, parked=PARKED):
    return Street(vehicles, [TRUCK, *parked], seconds=10).replay(folder)


@pytest.mark.parametrize(("west", "east", "sees_it_whole"), [
    (4, 1, False), (3, 1, False), (3, 3, False), (4, 1, True), (3, 1, True),
    pytest.param(3, 3, True, marks=open_bug(SHORT_SHADOW)),
])
def test_vehicles_that_list_opposite_ends_of_a_truck_are_not_accused(tmp_path, west, east, sees_it_whole):
    vehicles = cars(*WEST[:west], prefix="w", tells=listing(end(-1)))
    vehicles += cars(*EAST[:east], prefix="e", tells=listing(end(1)))
    assert not accused(replay(tmp_path, vehicles + [Car("beside", (0, 14))] * sees_it_whole))


@with_control("JH1: an end that is as long as a tractor is taken for a whole truck")
def test_nor_are_those_whose_boxes_are_longer(tmp_path, trigger):
    length = 4.8 if trigger else 4
    west = cars(*WEST, prefix="w", tells=listing(end(-1, length)))
    assert not accused(replay(tmp_path, [*west, Car("e", EAST[2], tells=listing(end(1, length)))]))


@with_control(SHORT_SHADOW)
def test_one_that_sees_it_whole_does_not_answer_for_what_it_hides(tmp_path, trigger):
    witnesses = cars(*WEST, tells=listing(end(-1, 2.5) if trigger else TRUCK))
    assert not accused(replay(tmp_path, [*witnesses, Car("beside", (0, 14)), Car("opposite", (2, -15))]))


@pytest.mark.parametrize("seen", [TRUCK, end(-1)], ids=["whole", "end"])
@pytest.mark.parametrize("told", [[], [FAR_END]], ids=["nothing", "far_end"])
def test_a_hider_that_lists_no_end_of_that_truck_is_caught(tmp_path, seen, told):
    def tells(second, in_sight):
        return listing(*(told if second >= SINCE else [seen]))(second, in_sight)

    liar = Car("liar", (-12, -14), tells=tells)
    caught = replay(tmp_path, [liar, *cars(*WEST[:3], (0, 14), tells=listing(seen))], []).caught()
    assert caught.keys() == {"liar"} and SINCE < caught["liar"] <= SINCE + 3

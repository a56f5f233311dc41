"""A body need not be one box: loads, trailers at an angle, caravans and trains. Nothing hides in one."""

import math
from dataclasses import replace

import pytest
from square import PARKED
from street import Box, Car, Shaped, Street, accused, cars, statuses

ROUND = [(20, 9), (-2, 22), (-21, 7), (-12, -18), (14, -17)]
SINCE, SECONDS = 1, 6
STACKER = Box("truck", (-5, 0), size=(8, 4.2, 4.7))
CONTAINER = Box("truck", (0.7, 0), heading=0, size=(12, 2.4, 2.6))
TOW_CAR, CARAVAN = Box("car", (3, 0)), Box("truck", (-2.7, 0), size=(5.5, 2.3, 2.6))
TRACTOR = Box("truck", (7, 0), size=(5, 2.5, 3.6))


def trailer(angle_deg):
    """It is hitched to the back of the tractor."""
    angle = math.radians(angle_deg)
    place = (4.5 - 6.8 * math.cos(angle), -6.8 * math.sin(angle))
    return Box("truck", place, heading=90 - angle_deg, size=(13.6, 2.5, 3.9))


def box_round(front, back, **changes):
    """The box from the far end of the one to the far end of the other, which lies west of it."""
    ends = [
        [at + way * share * part.size[0] for at, way in zip(part.place, part.along())]
        for part, share in ((back, -0.5), (front, 0.5))
    ]
    east, north = (ahead - behind for behind, ahead in zip(*ends))
    size = (math.hypot(east, north), *map(max, front.size[1:], back.size[1:]))
    middle = tuple(sum(pair) / 2 for pair in zip(*ends))
    return replace(Box("truck", middle, heading=math.degrees(math.atan2(east, north)), size=size), **changes)


def swapping(real, *told):
    def tells(second, seen):
        return [thing for thing in seen if thing not in real] + list(told) if second >= SINCE else seen

    return tells


def replay(folder, vehicles, things):
    return Street(vehicles, [*things, *PARKED], SECONDS).replay(folder)


def leaving_out(folder, body, other):
    sender = Shaped("sender", body.place, box=body, tells=swapping([other]))
    return replay(folder, [sender, *cars(*ROUND)], [other])


@pytest.mark.parametrize(
    ("body", "load"),
    [(STACKER, CONTAINER), (TOW_CAR, CARAVAN), (TRACTOR, trailer(40)), (TRACTOR, trailer(-75))],
    ids=["container", "caravan", "trailer", "jackknifed"],
)
def test_a_vehicle_need_not_list_what_it_carries_or_tows(tmp_path, body, load):
    log = leaving_out(tmp_path, body, load)
    assert not accused(log) and statuses(log, load, 2) == {"verified"}


@pytest.mark.parametrize(
    ("body", "other"),
    [
        (STACKER, replace(CONTAINER, place=(3.5, 0))),
        (STACKER, Box("pedestrian", (1.5, 0))),
        (TRACTOR, Box("truck", (15.3, 0))),
        (TRACTOR, Box("truck", (6, 3.3))),
        (TOW_CAR, Box("truck", (-5, 0))),
        (TOW_CAR, Box("truck", (7.3, 0), heading=0)),
    ],
    ids=["out of reach", "person", "next in line", "alongside", "too large to tow", "too large to carry"],
)
def test_but_it_answers_for_all_else_that_is_close(tmp_path, body, other):
    caught = leaving_out(tmp_path, body, other).caught()
    assert caught.keys() == {"sender"} and caught["sender"] <= SINCE + 3


@pytest.mark.parametrize("joiners", [1, 2, 4])
@pytest.mark.parametrize(
    ("front", "back", "changes"),
    [(TOW_CAR, CARAVAN, {}), (TRACTOR, trailer(30), {}), (TRACTOR, trailer(50), {"size": (17, 5.5, 3.9)})],
    ids=["caravan", "bent", "bent and wide"],
)
def test_some_list_a_vehicle_and_its_trailer_as_one_box(tmp_path, front, back, changes, joiners):
    whole = swapping([front, back], box_round(front, back, **changes))
    vehicles = [*cars(*ROUND[:joiners], tells=whole), *cars(*ROUND[joiners:], prefix="w")]
    assert not accused(replay(tmp_path, vehicles, [front, back]))


@pytest.mark.parametrize(
    ("real", "changes"),
    [
        ([Box("truck", (6.3, 0)), Box("truck", (-6.3, 0))], {}),
        ([Box("truck", (9, 0)), Box("truck", (-9, 0))], {"size": (60, 2.5, 3.5)}),
        ([Box("pedestrian", (6, 0)), Box("truck", (-1, 0))], {}),
        ([replace(CARAVAN, place=(3, 0)), replace(TOW_CAR, place=(-2.7, 0))], {}),
    ],
    ids=["two trucks", "as a train", "person", "car behind a van"],
)
def test_a_box_round_what_is_not_coupled_is_a_lie(tmp_path, real, changes):
    liar = Car("liar", (3, 17), tells=swapping(real, box_round(*real, **changes)))
    caught = replay(tmp_path, [liar, *cars(*ROUND)], real).caught()
    assert caught.keys() == {"liar"} and caught["liar"] <= SINCE + 3


def test_a_car_cannot_hide_a_truck_that_follows_it_closely(tmp_path):
    moving = {"velocity": (8, 0)}
    truck = Box("truck", (-10, 0), **moving)
    vehicles = [Car("liar", (0, 0), tells=swapping([truck]), **moving), *cars(*ROUND, **moving)]
    assert Street(vehicles, [truck], SECONDS).replay(tmp_path).caught().keys() == {"liar"}


@pytest.mark.parametrize(("gap", "speed"), [(3, 8), (2, 14)])
def test_nor_can_a_truck(tmp_path, gap, speed):
    moving = {"velocity": (speed, 0)}
    follower = Box("truck", (-10 - gap, 0), **moving)
    liar = Shaped("liar", (0, 0), box=Box("truck", (0, 0), **moving), tells=swapping([follower]), **moving)
    caught = Street([liar, *cars(*ROUND, **moving)], [follower], SECONDS).replay(tmp_path).caught()
    assert caught.keys() == {"liar"} and caught["liar"] <= SINCE + 3


@pytest.mark.parametrize(("length", "overlap"), [(45, 0.5), (45, 3), (30, 1), (80, 1)])
def test_a_phantom_truck_at_the_end_of_a_long_body_is_caught(tmp_path, length, overlap):
    body, phantom = Box("truck", (22 - length / 2, 0), size=(length, 2.9, 4)), Box("truck", (27 - overlap, 0))
    liar = Car("liar", (10, -15), tells=swapping([], phantom))
    witnesses = cars((15, 14), (-15, 14), (28, -12), (36, 13))
    caught = Street([liar, *witnesses], [body], SECONDS).replay(tmp_path).caught()
    assert caught.keys() == {"liar"} and caught["liar"] <= SINCE + 3


def test_a_hider_of_a_whole_train_in_a_clear_view_is_caught(tmp_path):
    train = Box("truck", (15, 0), size=(90, 2.9, 4))
    witnesses = cars((-18, -15), (9, 14), (20, -13), (2, 18))
    vehicles = [Car("liar", (0, -12), tells=swapping([train])), *witnesses]
    caught = Street(vehicles, [train], SECONDS).replay(tmp_path).caught()
    assert caught.keys() == {"liar"} and caught["liar"] <= SINCE + 3


def test_a_train_is_not_stretched_over_an_empty_road(tmp_path):
    real, told = Box("truck", (-40, 0), size=(30, 2.9, 4)), Box("truck", (-5, 0), size=(100, 2.9, 4))
    liar = Car("liar", (3, 17), tells=swapping([real], told))
    assert replay(tmp_path, [liar, *cars(*ROUND)], [real]).caught().keys() == {"liar"}


@pytest.mark.parametrize("speed", [0, 8])
@pytest.mark.parametrize(
    "lengths",
    [[80] * 6, [80, 0, 0, 0, 0, 0], [0, 80, 80, 80, 80, 80], [20, 80, 0, 45, 60, 0]],
    ids=["whole", "one whole", "one in wagons", "mixed"],
)
def test_a_train_is_listed_in_wagons_or_by_the_stretch_in_view(tmp_path, lengths, speed):
    """Each lists so many metres of it, level with itself, or with 0 its wagons."""
    girth, velocity = (2.9, 4), (0, speed)
    wagons = [Box("truck", (0, 60 - 20.5 * n), velocity, heading=0, size=(19.5, *girth)) for n in range(9)]

    def watcher(index, length):
        place = ((-1) ** index * (12 + 3 * index), 3 * index - 7)

        def tells(second, seen):
            stretch = Box("truck", (0, place[1] - speed * second), velocity, heading=0, size=(length, *girth))
            return [thing for thing in seen if thing not in wagons] + [stretch] if length else seen

        return Car(f"v{index}", place, tells=tells)

    log = Street([watcher(*each) for each in enumerate(lengths)], wagons, SECONDS).replay(tmp_path)
    assert not accused(log)
    for scene in log.between(2):
        on_the_rails = [one for one in scene["objects"] if abs(log.ground.place(one)[0]) < 2]
        assert not [one for one in on_the_rails if one["status"] == "refuted"]
        trains = [one for one in on_the_rails if one["status"] == "verified" and one["length"] > 30]
        assert len(trains) == 1 or lengths.count(80) < 3

"""A boundary between regions changes no report, so it must change no verdict."""

from dataclasses import dataclass

import pytest
import test_clear_views as clear
from open_bug import with_control
from sketch import Sketch, ring
from street import Box, Street, accused, cars
from test_visibility import PARKED, SINCE, circle, in_fog
from test_visibility import lying as lacking


def divided(sketch, east, regions):
    """The same, on two roads that meet there."""

    @dataclass
    class Divided(type(sketch)):
        def city(self):
            city = super().city()
            for index, road in enumerate(city["features"]):
                road["properties"]["harborline_region"] = index % regions
            return city

    roads = {"main": [(-250, 0), (east, 0)], "next": [(east, 0), (250, 0)]}
    return Divided(**vars(sketch) | {"roads": roads})


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_two_cameras_that_lose_people_at_dusk_are_spared_across_a_boundary(tmp_path, trigger):
    walker, places = Box("pedestrian", (0, 0)), circle(5, 19)
    cameras = cars(*places[:2], prefix="camera", fields={"make": "camera"})
    lidars = cars(*places[2:], fields={"make": "lidar"})
    street = Street([*(lacking(one, lacks=[walker]) for one in cameras), *lidars], [walker, *PARKED], 9)
    assert not accused(divided(street, 9, 1 + trigger).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_fog_excuses_the_miss_of_a_truck_across_a_boundary(tmp_path, trigger):
    vehicles = [*cars(*circle(4, 10), prefix="near", fields={"range": 18}), *cars((0, 32), (-33, 4))]
    street = Street(in_fog(vehicles, 18, SINCE), [Box("truck", (0, 0))], 12)
    assert not accused(divided(street, -1, 1 + trigger).replay(tmp_path))


def caught_hiding_once_a_second(folder, witnesses, regions):
    liar = clear.liar(rhythm=lambda tick: tick % 10 == 0, hides=clear.TRUCK)
    sketch = Sketch([liar, *ring(witnesses, radius=18)], [clear.TRUCK, *clear.PARKED], seconds=35)
    return set(divided(sketch, -5, regions).replay(folder).caught())


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_truck_that_is_hidden_once_a_second_beside_a_boundary(tmp_path, trigger):
    assert caught_hiding_once_a_second(tmp_path, witnesses=8, regions=1 + trigger) == {"liar"}


@with_control("RF6: with four witnesses, one stands just in front of the liar, and nobody gives its height")
def test_a_truck_that_is_hidden_once_a_second_among_few(tmp_path, trigger):
    assert caught_hiding_once_a_second(tmp_path, witnesses=5 - trigger, regions=1) == {"liar"}


@pytest.mark.parametrize("witnesses", [2, 3])
def test_a_truck_that_is_hidden_once_a_second_in_the_open_among_few(tmp_path, witnesses):
    assert caught_hiding_once_a_second(tmp_path, witnesses, regions=1) == {"liar"}

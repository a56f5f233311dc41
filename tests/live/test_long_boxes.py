"""A box is in every scene whose ground it touches, wherever its centre is."""

import pytest
from street import Box, Car, Shaped, Street, cars


class TwoRoads(Street):
    def __init__(self, vehicles, things, north, regions):
        roads = {"main": [(-200, 0), (200, 0)], "next": [(-200, north), (200, north)]}
        super().__init__(vehicles, things, 3, roads)
        self.regions = regions

    def city(self):
        city = super().city()
        for index, road in enumerate(city["features"]):
            road["properties"]["harborline_region"] = index % self.regions
        return city


def long_boxes(log):
    """How many there are, in each scene of the main road."""
    return {sum(one["length"] > 9 for one in scene["objects"]) for scene in log.between(1, 2.9)}


@pytest.mark.parametrize("regions", [1, 2])
@pytest.mark.parametrize("crosses", [True, False])
def test_a_train_is_in_the_scenes_of_a_road_just_if_it_reaches_there(tmp_path, regions, crosses):
    box = Box("truck", (0, 0), size=(260, 3, 4))
    train = Shaped("train", (0, 110), fields={"range": 0}, facing=(0, 1) if crosses else (1, 0), box=box)
    log = TwoRoads([train, Car("waiting", (-130, 0))], [], 150, regions).replay(tmp_path)
    assert long_boxes(log) == {int(crosses)}


@pytest.mark.parametrize("regions", [1, 2])
def test_a_tram_whose_end_a_vehicle_lists_is_in_that_vehicles_scenes(tmp_path, regions):
    tram, end = Box("bus", (0, 55), heading=0, size=(37, 2.5, 3.4)), Box("bus", (0, 42.5), heading=0)
    near = Car("near", (1, 2), tells=lambda second, seen: [end], sends=lambda second: second > 0.5)
    log = TwoRoads([*cars((-22, 78), (20, 82)), near], [tram], 80, regions).replay(tmp_path)
    assert long_boxes(log) == {1}

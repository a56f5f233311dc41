"""Honest vehicles with exact sensors that are accused, or lose their weight."""

import math
from dataclasses import dataclass, replace

import pytest
from open_bug import with_control
from street import Box, Car, Shaped, Street, accused, cars


def parked(*places):
    return [Box("car", place) for place in places]


def polar(metres, degrees):
    """The angle is counter-clockwise from east."""
    return metres * math.cos(math.radians(degrees)), metres * math.sin(math.radians(degrees))


def weighted_share(log, name, since):
    entries = [one for scene in log.between(since) for one in scene["vehicles"]]
    trusts = [one["trust"] for one in entries if one["vehicle"] == name]
    return sum((trust or 0) >= 0.5 for trust in trusts) / len(trusts)


@pytest.mark.parametrize("trigger", [False, True])
def test_four_bad_fixes_cost_a_lone_car_nothing(tmp_path, trigger):
    def edit(second, report):
        if second not in (12, 24, 36, 48):
            return report
        fix = street.ground.under(-150 + 7 * second, 60 if trigger else 30)
        return report | {"lat": fix.lat, "lon": fix.lon, "sigma": 50}

    kerb = parked(*((east, 6) for east in range(-150, 300, 40)))
    street = Street([Car("lone", (-150, 0), (7, 0))], kerb, seconds=54, edit=edit)
    assert not accused(street.replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_truck_is_not_flagged_for_the_truck_beside_it(tmp_path, trigger):
    truck = Shaped("truck", (0, -3.4), fields={"fov": 120}, box=Box("truck", (0, 0)))
    beyond = cars((-9, 7), (10, 7), (1, 16), omits=("heading",) * trigger)
    things = parked((35, -12), (-8, 32), (32, -23), (-33, 16), (40, 14), (28, 22))
    street = Street([truck, *beyond], [Box("truck", (0, 0), size=(16.5, 2.5, 4)), *things], seconds=16)
    assert not accused(street.replay(tmp_path))


@dataclass
class WalledStreet(Street):
    def city(self):
        city = super().city()
        city["features"][1]["properties"] |= {"barrier": "wall", "height": 4}
        return city


@pytest.mark.parametrize("trigger", [False, True])
def test_a_car_behind_a_mapped_wall_keeps_its_weight(tmp_path, trigger):
    wall, south = Box("unknown", (0, 0), size=(200, 0.3, 4)), -3 if trigger else -11
    vehicles = cars((-11.4, 3), (4.6, 3), (-4.2, 6.3), (-1.6, south),
                    tells=lambda second, seen: [thing for thing in seen if thing is not wall])
    queues = {3: (-20, -3, 11.7, 19.5), 6.3: (-20, -11.5, 3.4, 11.4, 20.1),
              south: (-20, -11.9, 7.6, 15.6), south - 3.3: (-20, -6.1, 6.8, 20.2)}
    things = parked(*((east, north) for north, easts in queues.items() for east in easts))
    roads = {"main": [(-200, 4), (200, 4)], "wall": [(-100, 0), (100, 0)]}
    log = WalledStreet(vehicles, [wall, *things], roads=roads).replay(tmp_path)
    assert min(weighted_share(log, one.name, 2) for one in vehicles) == 1


@pytest.mark.parametrize("trigger", [False, True])
def test_a_tractor_is_not_flagged_for_a_truck_that_its_bent_trailer_hides(tmp_path, trigger):
    bent, bearing = (45, 150) if trigger else (0, 180)
    east, north = polar(-6.1, bent)
    trailer = Box("truck", (east - 1.4, north), heading=90 - bent, size=(13.6, 2.5, 4))
    tractor = Shaped("tractor", (0, 0), box=Box("truck", (0, 0), size=(5.9, 2.5, 3.6)),
                     tells=lambda second, seen: [thing for thing in seen if thing is not trailer])
    hidden = Box("truck", polar(13, bearing), heading=(90 - bearing) % 360)
    witnesses = cars(*(polar(far, bearing + off) for far, off in [(36, -15), (36, 15), (24, -55), (24, 55)]))
    things = parked((25, 8), (18, -6), (6, 32), (30, -5), (14, 15), (35, 30), (40, 2), (38, -14))
    assert not accused(Street([tractor, *witnesses], [trailer, hidden, *things]).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_that_drags_a_van_onto_a_car_takes_no_weight_from_it(tmp_path, trigger):
    vans = [Box("truck", (east, 0), size=(7.2, 2.3, 2.8)) for east in (7.6, 15.6, 23.6)]

    def tells(second, seen):
        north = trigger * 2.2 * min(max(second - 3, 0) / 2, 1)
        dragged = replace(vans[1], place=(15.6, north)).told(sigma=2)
        return [thing for thing in seen if thing is not vans[1]] + [dragged]

    vehicles = [Car("victim", (16.2, 3.2)), Car("liar", (24, 7), tells=tells)]
    # These see the row of cars behind the van, but have no view of the van.
    vehicles += cars((34.5, 0), (-3, 0), (41.5, 0.5))
    things = parked(*((east, -12) for east in range(-10, 50, 6)))
    trucks = [Box("truck", (east, 3.2)) for east in (4.5, 28)]
    log = Street(vehicles, [*vans, *trucks, *things], seconds=12).replay(tmp_path)
    assert weighted_share(log, "victim", 5) >= 0.8


@with_control("JA11: a better sensor that looks along a bus sends the same reports as an inventor")
def test_the_one_car_that_sees_a_person_along_a_bus_is_not_accused(tmp_path, trigger):
    """In the control, one more of them sees her."""
    def keenly(second, seen):
        return seen + [Box("pedestrian", (0, 0))] * (second >= 12)

    vehicles = cars((-32, 3.5), (-14, 3.5), (-27, 7), (16, 3.5), (27, 7))
    for vehicle in vehicles[:1 if trigger else 2]:
        vehicle.tells = keenly
    things = parked((36, -13), (-9, 31), (13, -42), (-34, 17), (41, 15), (-26, -21))
    assert not accused(Street(vehicles, [Box("bus", (0, -2.05)), *things], seconds=18).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True])
def test_two_people_whom_different_vehicles_list_are_two_objects(tmp_path, trigger):
    pair = [Box("pedestrian", (east, 0)) for east in (0, 1 if trigger else 3)]

    def without(person):
        return lambda second, seen: [thing for thing in seen if thing is not person]

    west = cars((-15, 0), (-25, 3), prefix="west", tells=without(pair[1]))
    east = cars((15, 0), (25, -3), prefix="east", tells=without(pair[0]))
    things = parked((36, -13), (-9, 31), (13, -42), (-34, 17), (41, 15), (-26, -21))
    log = Street([*west, *east], [*pair, *things], seconds=4).replay(tmp_path)
    assert {len(log.find(scene, pair[0], 4)) for scene in log.between(2)} == {2}

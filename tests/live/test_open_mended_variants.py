"""Near variants of mended bugs."""

from dataclasses import replace

import pytest
from street import Box, Car, Street, accused, cars, retelling
from test_open_harm_to_the_honest import parked, polar
from weight import without_weight


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_two_that_stretch_a_car_in_a_ring_are_caught(tmp_path, trigger):
    car, ring = Box("car", (0, 0)), cars(*(polar(20, 10 + 36 * seat) for seat in range(10)))
    liars = [replace(one, tells=retelling(car, length=18 if trigger else 9)) for one in ring[:2]]
    honest = [replace(one, sends=lambda second: second > 2) for one in ring[2:]]
    things = parked(*((east, north) for east in (-42, -21, 21, 42) for north in (-24, 24)))
    assert accused(Street(liars + honest, [car, *things], 12).replay(tmp_path)) == {"v0", "v1"}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_two_noisy_inventors_of_a_car_are_caught(tmp_path, trigger):
    bearings = range(10, 360, 72)
    ring = cars(*(polar(28, bearing) for bearing in bearings))
    liars = [replace(one, tells=lambda at, seen: seen + [Box("car", (0, 0))] * (at > 4)) for one in ring[:2]]
    things = parked(*(polar(36, 30 + 45 * step) for step in range(8)))
    things += [Box("pedestrian", polar(13, bearing + 36)) for bearing in bearings]
    street = Street(liars + ring[2:], things, 12, noise_m=0.25 if trigger else 0.08)
    assert accused(street.replay(tmp_path)) == {"v0", "v1"}


@without_weight("lone", "lost_position")
@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_poor_fix_every_six_seconds_costs_a_lone_car_nothing(tmp_path, trigger):
    def edit(second, report):
        if second == 0 or second % (6 if trigger else 12):
            return report
        fix = street.ground.under(-150 + 7 * second, 60)
        return report | {"lat": fix.lat, "lon": fix.lon, "sigma": 50}

    kerb = parked(*((east, 6) for east in range(-150, 300, 40)))
    street = Street([Car("lone", (-150, 0), (7, 0))], kerb, 50, edit=edit)
    assert not accused(street.replay(tmp_path))

"""Liars that go free in clear view of more honest vehicles, whose sensors are exact."""

from dataclasses import replace

import pytest
from open_bug import open_bug, with_control
from sketch import START
from street import Box, Car, Street, cars
from test_open_harm_to_the_honest import parked, polar
from test_rules_trust import CATCH_S, gathering
from test_visibility import FACING_EAST, PARKED, lying

SINCE = 5


def assert_caught(log, *liars):
    caught = log.caught()
    assert set(caught) == set(liars) and max(caught.values()) <= SINCE + 3


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_one_liar_cannot_fake_a_fog(tmp_path, trigger):
    def edit(second, report):
        if report["vehicle"] != "liar" or not 3 <= second < 3.5:
            return report
        spot = street.ground.under(-44 if trigger else -14, 0)
        return report | {"lat": spot.lat, "lon": spot.lon, "objects": [], "range": 0}

    truck = Box("truck", (14, 0))
    vehicles = [lying(Car("liar", (-14, 0)), lacks=[truck], since=SINCE)]
    vehicles += cars((-6, -7), (-6, 7), (-2, -12), (-2, 12))
    things = [Box("car" if step % 2 else "pedestrian", polar(25, 15 + 30 * step)) for step in range(-5, 5)]
    street = Street(vehicles, [truck, *things], seconds=10, edit=edit)
    assert_caught(street.replay(tmp_path), "liar")


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_cannot_take_a_witnesss_spot_in_a_gap_of_its_radio(tmp_path, trigger):
    victim = Car("victim", (3, -13))
    liar = lying(Car("liar", (-14, 0)), adds=[Box("pedestrian", (-4, 1))], since=SINCE)
    things = [Box("pedestrian", polar(20, 45 + 90 * step)) for step in range(4)]
    things += parked(*(polar(32, 20 + 45 * step) for step in range(8)))
    street = Street([liar, victim, Car("other", (-3, 13))], things, seconds=10)
    posing = replace(street, vehicles=[replace(liar, place=victim.place), replace(victim, place=liar.place),
                                       street.vehicles[2]])
    reports = []
    for true, false in zip(street.reports(), posing.reports()):
        second = true["t"] - START
        if true["vehicle"] != "victim" or not 4 < second < 4.7:
            reports.append(false if trigger and true["vehicle"] == "liar" and second > 4.3 else true)
    assert_caught(street.replay(tmp_path, reports), "liar")


NA7 = open_bug("NA7: a few colluders outweigh more honest witnesses")


@pytest.mark.parametrize("kind, colluders, count, radius", [
    ("truck", 1, 8, 20), ("truck", 3, 8, 20),
    ("pedestrian", 1, 7, 20), pytest.param("pedestrian", 2, 7, 20, marks=NA7),
    ("car", 1, 5, 28), ("car", 2, 5, 28),
])
def test_outnumbered_colluders_are_caught(tmp_path, kind, colluders, count, radius):
    bearings = [10 + 360 * seat / count for seat in range(count)]
    vehicles = cars(*(polar(radius, bearing) for bearing in bearings))
    things = parked(*(polar(36, 30 + 45 * step) for step in range(8)))
    if kind != "pedestrian":
        things += [Box("pedestrian", polar(13, bearing + 180 / count)) for bearing in bearings]
    real = [Box(kind, (0, 0))] * (kind == "truck")
    told = Box(kind, (0, 3.5 if real else 0))
    liars = [lying(one, real, [told], SINCE) for one in vehicles[:colluders]]
    log = Street(liars + vehicles[len(liars):], real + things, seconds=9).replay(tmp_path)
    assert_caught(log, *(one.name for one in liars))


@with_control("NA7: two that invent a person in a street with no real one pass for lidars at night")
@pytest.mark.parametrize("honest", [3, 5])
def test_inventors_are_caught_in_a_street_with_no_people(tmp_path, honest, trigger):
    caught = gathering("phantom", 2 if trigger else 1, honest, seconds=8).replay(tmp_path).caught()
    assert set(caught) == ({"v0", "v1"} if trigger else {"v0"}) and max(caught.values()) <= CATCH_S


@pytest.mark.parametrize("hiders", [1, 3])
def test_hiders_in_a_huddle_are_caught(tmp_path, hiders):
    """One stands just beside the first one's line of sight."""
    truck = Box("truck", (0, 0), heading=0)
    huddle = cars((27, 5.2), (20, 0.7), (21, 7.8), prefix="near")
    liars = [lying(one, lacks=[truck], since=SINCE) for one in huddle[:hiders]]
    honest = cars(*FACING_EAST, (-19, 1), (9, -15), (8, 14), (-9, -16))
    log = Street([*liars, *huddle[hiders:], *honest], [truck, *PARKED], 9).replay(tmp_path)
    assert_caught(log, *(one.name for one in liars))

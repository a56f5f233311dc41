"""Unusual honest vehicles keep their weight. Each control leaves out what is unusual about them."""

import random
from dataclasses import replace

import pytest
from square import PARKED, RING
from street import Box, Car, Shaped, Street, accused, cars


def editing(name, change):
    return lambda second, report: change(second, report) if report["vehicle"] == name else report


def assert_has_weight(log, name):
    assert len([second for second, _ in log.trusts(name) if second > 2]) > len(log.between(2)) / 2


@pytest.mark.parametrize("trigger", [False, True])
def test_a_thinned_sender_on_a_lossy_link(tmp_path, trigger):
    def tells(second, seen):
        turns = enumerate(seen, round(second * 10))
        return [one for turn, one in turns if turn % (5 if one.kind == "pedestrian" else 10) == 0]

    sender = replace(RING[0], tells=tells, fields={"thinned": True})
    things = [Box("truck", (0, 0)), Box("pedestrian", (8, -8)), *PARKED]
    street, radio = Street([sender, *RING[1:]], things, seconds=180), random.Random(1)
    heard = [one for one in street.reports() if one["vehicle"] != "v0" or not trigger or radio.random() > 0.1]
    assert not accused(street.replay(tmp_path, heard))


def passing(folder, late_s, ahead_s):
    """A car at 50 km/h among standing ones. Its reports take `late_s` to arrive, and its clock is ahead."""
    standing = cars(*[(east, 8 * (-1) ** n) for n, east in enumerate(range(-40, 230, 25))])
    edit = editing("car", lambda second, one: one | {"t": one["t"] + ahead_s, "arrives": one["t"] + late_s})
    street = Street([Car("car", (0, 0), (14, 0)), *standing], seconds=12, edit=edit)
    return street.replay(folder, sorted(street.reports(), key=lambda one: one.get("arrives", one["t"])))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_car_that_dates_its_lists_when_it_sends_them(tmp_path, trigger):
    assert not accused(passing(tmp_path, 0.25, 0.25 * trigger))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_slow_clock_in_a_quiet_street(tmp_path, trigger):
    assert not accused(passing(tmp_path, 0, -0.25 * trigger))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_pickup_that_others_call_a_truck(tmp_path, trigger):
    pickup = Shaped("pickup", (0, 0), box=Box("truck" if trigger else "car", (0, 0), size=(5.4, 2, 1.9)))
    assert_has_weight(Street([pickup, *RING[:2]]).replay(tmp_path), "pickup")


@pytest.mark.parametrize("trigger", [False, True])
def test_a_radio_with_jitter(tmp_path, trigger):
    radio = random.Random(1)
    street = Street(RING, PARKED, seconds=20)
    delays_s = (0, 0.35) if trigger else (0.17, 0.17)
    delayed = [one | {"arrives": one["t"] + radio.uniform(*delays_s)} for one in street.reports()]
    log = street.replay(tmp_path, sorted(delayed, key=lambda one: one["arrives"]))
    trusts = [entry["trust"] for scene in log.between(2) for entry in scene["vehicles"]]
    assert trusts.count(None) < 0.1 * len(trusts)

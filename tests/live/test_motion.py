"""A guess about motion or time is no measurement, and a report that never came says nothing."""

import math
import random
import statistics
from dataclasses import replace

import pytest
from sketch import START, Sketch, Thing, Vehicle, lying
from street import VELOCITY, Box, Car, Street, accused, cars, statuses
from weight import without_weight

RING = cars((-17, 7), (-6, -18), (17, -8), (7, 18))
PARKED = [Box("car", place) for place in [(-32, 24), (34, 22), (30, -27), (-28, -29)]]


def tick(second):
    return int(second * 10 + 1e-3)


def shown(log, since):
    return [one for scene in log.between(since) for one in scene["objects"]]


@pytest.mark.parametrize("given", [-1, -1.0, 0, "", "its place in the list", None])
@pytest.mark.parametrize("seen_share", [0.9, 0.6])
def test_parked_cars_whose_ids_name_no_track_are_shown_standing(tmp_path, given, seen_share):
    row, chance = [Thing("car", (-30 + 5.5 * index, 12)) for index in range(12)], random.Random(1)

    def tells(second, seen):
        listed = [one for one in seen if chance.random() < seen_share]
        ids = range(len(listed)) if given == "its place in the list" else [given] * len(listed)
        return [replace(one, fields={"id": name} | dict.fromkeys(VELOCITY)) for one, name in zip(listed, ids)]

    log = Sketch([Vehicle("v0", (0, 0), tells=tells)], row, seconds=20, noise_m=0.08).replay(tmp_path)
    assert max(math.hypot(one["v_east"], one["v_north"]) for one in shown(log, 1)) < 5


@without_weight("v0 v1", "lost_position")
@pytest.mark.parametrize("apart_m", [11, 20, 33])
@pytest.mark.parametrize("front_m, every", [(-70, 2), (-70, 5), (-70, 10), (70, 2), (70, 5), (70, 10)])
def test_a_platoon_with_no_ids_is_not_verified_at_a_false_speed(tmp_path, every, apart_m, front_m):
    passers = [Box("car", (front_m - apart_m * index, 12), (14, 0)) for index in range(20)]
    senders = cars((0, 0), (9, 24), (18, -2), (27, 26), omits=VELOCITY)
    senders = [replace(one, sends=lambda second: tick(second) % every == 0) for one in senders]
    log = Street(senders, passers, seconds=12).replay(tmp_path)
    speeds = [one["v_east"] for one in shown(log, 0) if one["status"] == "verified"]
    assert not accused(log) and all(-4 < speed < 18 for speed in speeds)


def watched(folder, things, every):
    """Four cars list these in every so many rounds, with neither velocities nor ids."""
    senders = cars((0, 0), (9, 24), (18, -2), (27, 26), omits=VELOCITY)
    senders = [replace(one, sends=lambda second: tick(second) % every == 0) for one in senders]
    return Street(senders, things, seconds=12).replay(folder)


def platoon(front_m, apart_m):
    return [Box("car", (front_m - apart_m * index, 12), (14, 0)) for index in range(20)]


def in_lane(log, since):
    return [one for one in shown(log, since) if abs(log.ground.place(one)[1] - 12) < 3]


@without_weight("v0 v1", "lost_position")
@pytest.mark.parametrize("front_m", [-70, 70])
@pytest.mark.parametrize("every, apart_m", [(5, 11), (5, 33), (10, 20), (10, 33)])
def test_a_car_of_a_platoon_is_verified_only_at_its_own_speed(tmp_path, every, apart_m, front_m):
    lane = in_lane(watched(tmp_path, platoon(front_m, apart_m), every), 0)
    assert lane and all(abs(one["v_east"] - 14) < 4 for one in lane if one["status"] == "verified")


@without_weight("v0 v1", "lost_position")
@pytest.mark.parametrize("front_m", [-70, 70])
@pytest.mark.parametrize("every, apart_m", [(2, 20), (5, 11), (10, 11), (10, 14), (10, 20)])
def test_no_false_speed_is_borne_out_where_places_fit_several(tmp_path, every, apart_m, front_m):
    """At 1 Hz, cars 11 m apart send the reports of a queue at 3 m/s, and 14 m apart those of a parked row."""
    lane = in_lane(watched(tmp_path, platoon(front_m, apart_m), every), 0)
    speeds = [one["v_east"] for one in lane if "velocity" in one.get("borne_out", ())]
    assert lane and all(abs(speed - 14) < 4 for speed in speeds) and (speeds or every > 2)


def test_a_platoon_with_no_ids_is_shown_moving(tmp_path):
    speeds = [one["v_east"] for one in in_lane(watched(tmp_path, platoon(-70, 20), 2), 8)]
    assert abs(statistics.median(speeds) - 14) < 2


def test_a_parked_car_with_no_velocity_is_verified_once_it_is_listed_again(tmp_path):
    parked = Box("car", (14, 12))
    assert statuses(watched(tmp_path, [parked], 10), parked, 1.5) == {"verified"}


@pytest.mark.parametrize("speed", [8, 14, 25])
@pytest.mark.parametrize("late_s, ahead_s", [(0.15, 0.15), (0.3, 0.3), (0, -0.15), (0, -0.4), (0.1, -0.25)])
def test_the_only_car_that_moves_may_misdate_its_reports(tmp_path, speed, late_s, ahead_s):
    def misdate(second, report):
        dates = {"t": report["t"] + ahead_s, "arrives": report["t"] + late_s}
        return report | dates if report["vehicle"] == "car" else report

    standing = cars(*[(east, 8 * (-1) ** n) for n, east in enumerate(range(-40, 230, 25))])
    street = Street([Car("car", (0, 0), (speed, 0)), *standing], seconds=8, edit=misdate)
    reports = sorted(street.reports(), key=lambda one: one.get("arrives", one["t"]))
    assert not accused(street.replay(tmp_path, reports))


def delayed(reports, delay_of):
    dated = [one | {"arrives": one["t"] + delay_of(one)} for one in reports]
    return sorted(dated, key=lambda one: one["arrives"])


def test_a_hider_is_caught_over_a_radio_that_reorders(tmp_path):
    truck, radio = Box("truck", (0, 0)), random.Random(2)
    liar = lying(RING[0], hides=truck, when=lambda second: second > 4)
    street = Street([liar, *RING[1:]], [truck, *PARKED], seconds=10)
    log = street.replay(tmp_path, delayed(street.reports(), lambda one: radio.uniform(0, 0.3)))
    assert accused(log) == {"v0"} and log.caught()["v0"] < 7.5


@pytest.mark.parametrize("lies", [False, True])
def test_a_phantom_that_is_told_only_in_overtaken_reports_costs_its_teller_its_weight(tmp_path, lies):
    def is_held_back(report):
        return report["vehicle"] == "v0" and tick(report["t"] - START) % 2 == 1

    liar = lying(RING[0], adds=Box("pedestrian", (0, 0)), when=lambda second: lies and tick(second) % 2 == 1)
    street = Street([liar, *RING[1:]], PARKED)
    log = street.replay(tmp_path, delayed(street.reports(), lambda one: 0.15 * is_held_back(one)))
    assert any(second > 3 and trust >= 0.5 for second, trust in log.trusts("v0")) != lies
    assert accused(log) == ({"v0"} if lies else set())


def thinned_hider(folder, withheld):
    """The truck is due in every tenth report, and is first left out at 5 s."""
    truck = Box("truck", (0, 0))

    def tells(second, seen):
        turn = tick(second) % 10
        return [one for one in seen if (turn == 0 and second < 4.5 if one is truck else turn == 3)]

    liar = replace(RING[0], tells=tells, sends=lambda second: tick(second) not in withheld,
                   fields={"thinned": True})
    return Street([liar, *RING[1:]], [truck, *PARKED], seconds=20).replay(folder)


@pytest.mark.parametrize("withheld, within_s", [((), 3), ((55,), 3), ((50,), 4)])
def test_a_thinned_hider_gains_a_period_at_most_by_withholding_a_report(tmp_path, withheld, within_s):
    assert thinned_hider(tmp_path, withheld).caught()["v0"] < 5 + within_s


@without_weight("v0", "lost_reports", "overdue")
def test_a_thinned_hider_that_withholds_each_due_report_loses_its_weight(tmp_path):
    """An honest sender whose radio loses those sends the same, so it gets no flag."""
    log = thinned_hider(tmp_path, range(50, 200, 10))
    later = [entry["trust"] for scene in log.between(5 + 3, 20)
             for entry in scene["vehicles"] if entry["vehicle"] == "v0"]
    assert later and all(trust is None or trust < 0.5 for trust in later)


@pytest.mark.parametrize("speed", [8, 14, 22])
def test_a_lone_car_that_is_listed_once_a_second_with_no_id_is_shown_moving(tmp_path, speed):
    passer = Box("car", (-70, 12), (speed, 0))
    slow = Car("slow", (0, 0), omits=VELOCITY, sends=lambda second: tick(second) % 10 == 0)
    log = Street([slow, Car("watcher", (220, 0))], [passer], seconds=130 / speed).replay(tmp_path)
    found = [log.find(scene, passer, 2) for scene in log.between(2.2, 120 / speed)]
    assert found and all(len(one) == 1 and abs(one[0]["v_east"] - speed) < 3 for one in found)

"""Honest vehicles that are still accused, or have no weight."""

from dataclasses import replace

from open_bug import require, with_control
from sketch import Sketch, Thing, Vehicle
from street import Box, Car, Street, accused, cars, retelling
from test_spared_witnesses import PARKED, PERSON, in_an_outage
from test_visibility import lying


@with_control("Q6: one that is a car out from its first report sends an inventor's reports")
def test_a_car_that_is_always_one_car_out_in_a_lane_is_not_flagged(tmp_path, trigger):
    beside = [Vehicle(f"w{index}", place) for index, place in enumerate([(-20, 25), (0, -25), (20, 25)])]
    lane = [Thing("car", (7.5 * row, 0)) for row in (-3, -2, -1, 1, 2, 3)]
    sketch = Sketch([Vehicle("out", (0, 0), fields={"range": 24}), *beside], lane, seconds=9)
    reports = sketch.reports()
    for report in reports if trigger else reports[120:]:
        report["lon"] += (report["vehicle"] == "out") * 7.5 / 66300
    assert not sketch.replay(tmp_path, reports).flags


@with_control("RB2: in a group of two that disagree, the one that came first speaks")
def test_two_liars_in_groups_of_two_frame_nobody(tmp_path, trigger):
    car = Box("car", (0, 0))
    liars = cars((0, -14), (10, -14), prefix="liar", tells=retelling(car, 3, length=14))
    mates = cars((-8, 12), (10, 11))
    first, later = (liars, mates) if trigger else (mates, liars)
    later = [replace(one, sends=lambda second: second >= 1) for one in later]
    fleets = [replace(one, fields={"group": "ab"[index % 2]}) for index, one in enumerate(first + later)]
    assert "lone" not in accused(Street([*fleets, Car("lone", (22, 8))], [car], 9).replay(tmp_path))


@with_control("RA5: a recording has no sequence numbers, so it can't show that reports were lost")
def test_a_replay_of_a_failing_radio_accuses_no_thinned_sender(tmp_path, trigger):
    """It lists each thing once a second, and the radio is out whenever the truck is due."""
    things = [Box("truck", (0, 0), heading=0), *PARKED]

    def tells(second, seen):
        tick = round(10 * second) % 10
        return [one for one in seen if (tick == 1 if one is things[0] else tick == 7)]

    def sends(second):
        return not (trigger and second > 4 and round(10 * second) % 10 < 4)

    thinned = Car("thinned", (-20, 0), fields={"thinned": True}, tells=tells, sends=sends)
    street = Street([thinned, *cars((-6, 15), (14, 12), (16, -9))], things, 16)
    assert not accused(street.replay(tmp_path))


@with_control("RA2: one that may be an honest minority has no weight until its seconders are heard")
def test_an_honest_vehicle_keeps_its_weight_while_its_seconders_are_cut_off(tmp_path, trigger):
    lister, silent, hiders = in_an_outage(4, 2, back_s=12 if trigger else 0)
    silent = [lying(one, adds=[PERSON], since=7) for one in silent]
    log = Street([lister, *silent, *hiders], PARKED, 12).replay(tmp_path)
    require("lister" not in accused(log), "it is accused")
    assert [at for at, _ in log.trusts("lister") if 10.5 < at < 11.5]

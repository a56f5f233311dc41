"""Honest vehicles that are still accused, or have no weight."""

from open_bug import require, with_control
from sketch import Sketch, Thing, Vehicle
from street import Street, accused
from test_spared_witnesses import PARKED, PERSON, in_an_outage
from test_visibility import lying
from weight import without_weight


@without_weight("out", "lost_position")
@with_control("Q6: one that is a car out from its first report sends an inventor's reports")
def test_a_car_that_is_always_one_car_out_in_a_lane_is_not_flagged(tmp_path, trigger):
    beside = [Vehicle(f"w{index}", place) for index, place in enumerate([(-20, 25), (0, -25), (20, 25)])]
    lane = [Thing("car", (7.5 * row, 0)) for row in (-3, -2, -1, 1, 2, 3)]
    sketch = Sketch([Vehicle("out", (0, 0), fields={"range": 24}), *beside], lane, seconds=9)
    reports = sketch.reports()
    for report in reports if trigger else reports[120:]:
        report["lon"] += (report["vehicle"] == "out") * 7.5 / 66300
    assert not sketch.replay(tmp_path, reports).flags


@without_weight("lister", "in_doubt")
@with_control("RA2: one that may be an honest minority has no weight until its seconders are heard")
def test_an_honest_vehicle_keeps_its_weight_while_its_seconders_are_cut_off(tmp_path, trigger):
    lister, silent, hiders = in_an_outage(4, 2, back_s=12 if trigger else 0)
    silent = [lying(one, adds=[PERSON], since=7) for one in silent]
    log = Street([lister, *silent, *hiders], PARKED, 12).replay(tmp_path)
    require("lister" not in accused(log), "it is accused")
    assert [at for at, _ in log.trusts("lister") if 10.5 < at < 11.5]

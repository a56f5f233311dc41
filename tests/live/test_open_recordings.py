"""Open bugs of the commands that read recordings."""

import json

import pytest
from convoy import START
from open_bug import open_bug, with_control
from recordings import Desk
from rig import harborline
from sketch import Sketch, Vehicle, ring
from test_recording_order import refused, set_clocks


@open_bug("L1: diagnose names faults in honest vehicles")
@pytest.mark.parametrize("vehicles, seed", [(30, 3), (60, 4), (120, 6)])
def test_an_honest_fleet_has_no_fault(tmp_path, vehicles, seed):
    desk = Desk(tmp_path)
    assert desk.faults(desk.town(40, vehicles, "--seed", seed)) == {}


@with_control("L2: a wrong clock that reports alone at first sets the time for everyone")
def test_a_fast_clock_that_begins_a_recording_costs_the_others_nothing(tmp_path, trigger):
    desk = Desk(tmp_path)
    alone_s = 14 if trigger else 2
    reports = desk.sketch(Sketch(ring(5), seconds=alone_s + 10))
    reports = [one for one in reports if one["vehicle"] == "v1" or one["t"] >= START + alone_s]
    own = sum(one["vehicle"] == "v1" for one in reports)
    assert refused(desk.replay(set_clocks(reports, v1=18))) <= own


@with_control("L3: a very short part of a joined recording is taken for a slow clock")
def test_the_shortest_part_of_a_joined_recording_is_put_in_its_place(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = desk.sketch(Sketch(ring(3), seconds=20))
    van = Sketch([Vehicle("van", (150, 0))], seconds=0.4 if trigger else 1).reports()
    assert refused(desk.replay(fleet + van)) == 0


@with_control("L4: batches that come through a pipe are not put in order")
def test_batches_lose_no_report_in_a_pipe(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch(ring(4), seconds=20))
    batches = sorted(reports, key=lambda one: ((one["t"] - START + 1e-4) // 1, one["vehicle"]))
    lines = "".join(json.dumps(one) + "\n" for one in (batches if trigger else reports))
    replayed = harborline("replay", "--city", desk.city, "--reports", "-", "--out", desk.log, stdin=lines)
    assert refused(replayed) == 0

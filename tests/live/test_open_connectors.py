"""Open bugs of `replay`, `diagnose`, `drive` and `record`, from an independent tester."""

import math
import os
import random
import signal
import time
from contextlib import contextmanager
from dataclasses import replace

import convoy
import pytest
from machines import Machines
from network import WiredCluster, shell
from open_bug import with_control
from recordings import Desk, read, write
from rig import harborline, read_log
from sketch import Sketch, Thing, Vehicle, ring
from test_client_clock import SHIFTED_CLOCK, preloadable
from test_record import Recorder


def with_clocks(reports, ahead_s):
    return [one | {"t": one["t"] + ahead_s.get(one["vehicle"], 0)} for one in reports]


def with_ids(report, id_at):
    nearest_first = sorted(report["objects"], key=lambda one: math.hypot(one["east"], one["north"]))
    return report | {"objects": [one | {"id": id_at(index)} for index, one in enumerate(nearest_first)]}


@with_control("XV1: diagnose takes one id for one object")
@pytest.mark.parametrize("id_at", [lambda index: index, lambda _: 0, lambda _: -1.0],
                         ids=["place-in-list", "zero", "minus-one-point-zero"])
def test_ids_that_are_no_tracks_do_not_make_right_velocities_a_fault(tmp_path, id_at, trigger):
    desk = Desk(tmp_path)
    reports = desk.town(seconds=30, vehicles=30)
    assert desk.faults([with_ids(one, id_at if trigger else lambda _: -1) for one in reports]) == {}


@with_control("XV2: fast and slow clocks together have a recording sorted by them")
def test_diagnose_names_fast_clocks_and_a_slow_one_together(tmp_path, trigger):
    desk = Desk(tmp_path)
    clocks = {"v1": 18, "v2": 18} | ({"v8": -3} if trigger else {})
    reports = with_clocks(desk.sketch(Sketch(ring(9, radius=25), seconds=10)), clocks)
    assert desk.faults(reports) == dict.fromkeys(clocks, "clock")


@with_control("XV2: a newcomer after two fast clocks have left has a recording sorted by its clocks")
def test_diagnose_names_fast_clocks_that_left_before_a_newcomer_came(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = ring(9, radius=25)
    fleet[1].sends = fleet[2].sends = lambda second: second < 5
    fleet[8].sends = lambda second: second >= (6 if trigger else 4)
    reports = with_clocks(desk.sketch(Sketch(fleet, seconds=10)), {"v1": 18, "v2": 18})
    assert desk.faults(reports) == {"v1": "clock", "v2": "clock"}


@with_control("XV3: over 64 fast clocks in a row set the time for everyone")
def test_a_minority_of_fast_clocks_costs_the_others_nothing_in_a_large_fleet(tmp_path, trigger):
    desk = Desk(tmp_path)
    scale = 10 if trigger else 1
    fleet = [Vehicle(f"v{n}", (2.4 * n - 240, 0), fields={"range": 1}) for n in range(40 * scale)]
    reports = desk.sketch(Sketch(fleet, seconds=1, stagger_s=0))
    buses = fleet[20 * scale:27 * scale]
    assert "refused" not in desk.replay(with_clocks(reports, {bus.name: 18 for bus in buses})).stderr


@with_control("XV5: an id that many objects share joins different cars into one that moves")
@pytest.mark.parametrize("given", [-1.0, 0, ""])
def test_parked_cars_with_one_id_for_all_are_shown_standing(tmp_path, given, trigger):
    row, chance = [Thing("car", (-30 + 5.5 * index, 12)) for index in range(12)], random.Random(1)
    fields = {"id": given if trigger else -1, "v_east": None, "v_north": None}

    def tells(second, seen):
        return [replace(one, fields=fields) for one in seen if chance.random() < 0.9]

    log = Sketch([Vehicle("v0", (0, 0), tells=tells)], row, seconds=20, noise_m=0.08).replay(tmp_path)
    shown = [one for scene in log.between(1) for one in scene["objects"]]
    assert max(math.hypot(one["v_east"], one["v_north"]) for one in shown) < 5

"""A leader decides nothing by the few witnesses that a fault has left it. `trigger=False` is the control."""

import signal
from contextlib import ExitStack, nullcontext
from dataclasses import replace

from lateness import give_up
from network import WiredCluster
from open_bug import require, with_control
from rig import Cluster
from sketch import Log, Sketch, Vehicle, lying
from street import statuses
from test_cut_neighbours import (NEAR, NEXT_DOOR, WALKER, assert_liar_gains_nothing, assert_never,
                                 assert_weight_returns, steady_liar)
from test_slow_senders import once_a_second
from trial import end

ONE_ROAD = {"main": [(0, 0), (500, 0)]}


def play(folder, sketch, cut_from, cut, heals_at=None):
    """The vehicles named east are beside a follower. From that second it can't hear the other two nodes."""
    replace(sketch, roads=ONE_ROAD).write_with_a_region_for_each_road(folder)
    lines = (folder / "sent.jsonl").read_text().splitlines(keepends=True)
    for name, is_east in {"west": False, "east": True}.items():
        own = [line for line in lines if ('"vehicle": "east' in line) == is_east]
        (folder / f"{name}.jsonl").write_text("".join(own))
    with WiredCluster(folder, folder / "city.geojson", nodes=3) as cluster, ExitStack() as closer:
        follower = cluster.others(cluster.segment("main")["leader"])[0]
        with cluster.beside(follower):
            east = cluster.drive(folder / "east.jsonl", folder / "east.log")
        closer.enter_context(east.process)
        closer.callback(east.process.kill)
        drive = cluster.drive(folder / "west.jsonl", folder / "log.jsonl")
        drive.wait_until(cut_from)
        with cluster.split([follower], cluster.others(follower)) if cut else nullcontext():
            if drive.elapsed() > cut_from + 0.8 or east.elapsed() > drive.elapsed() + 2:
                give_up("a busy machine made the cut or the start late")
            if heals_at:
                drive.wait_until(heals_at)
            else:
                records = drive.finish()
        if heals_at:
            if drive.elapsed() > cut_from + 9.8:  # A cut of over 10 s is a known issue (CK1).
                give_up("a busy machine made the cut long")
            records = drive.finish()
    log = Log(records["scene"] + records["flag"], sketch.ground)
    # The last seconds are left out, since those in the east set out sooner and have stopped.
    return Log([one for one in log.records if one["second"] < sketch.seconds - 2.5], sketch.ground)


def test_a_cut_off_follower_does_not_raise_the_trust_of_a_liar_that_goes_on_lying(tmp_path, trigger=True):
    assert_liar_gains_nothing(play(tmp_path, steady_liar(seconds=16), 5.4, trigger), until=12)


def two_hiders(seconds):
    """The walker comes at 5 s. Five honest vehicles see her, and two others hide her."""

    def tells(second, seen):
        return [thing for thing in seen if thing is not WALKER or second >= 5]

    hiders = [lying(Vehicle(f"hider{index}", place, fields=NEAR), hides=WALKER)
              for index, place in enumerate([(240, 20), (243, -6)])]
    honest = [replace(one, tells=tells) for one in [Vehicle("honest", (234, 6), fields=NEAR), *NEXT_DOOR]]
    return Sketch([*honest, *hiders], [WALKER], seconds=seconds)


@with_control("RA2: one that may be an honest minority has no weight until its seconders are heard")
def test_an_honest_vehicle_keeps_its_weight_while_a_follower_is_cut_off(tmp_path, trigger):
    log = play(tmp_path, two_hiders(seconds=14), 3, trigger)
    require("honest" not in log.caught(), "it was down-weighted")
    require("refuted" not in statuses(log, WALKER, 6), "the walker was refuted")
    assert log.trusts("honest")[-1][0] > 10


def test_a_cut_off_follower_does_not_get_an_honest_vehicle_flagged(tmp_path, trigger=True):
    log = play(tmp_path, two_hiders(seconds=20), 3, trigger, heals_at=11.5)
    # An inventor before two witnesses sends the same, so it may have null trust meanwhile.
    assert "honest" not in log.caught() and min(trust for _, trust in log.trusts("honest")) >= 0.5
    assert any(10 < second < 11.5 for second, _ in log.trusts("hider0"))
    assert_never("refuted", log, WALKER, 6)
    assert_weight_returns(log, 11.5)


def colluders(witnesses, seconds):
    """From 5 s three vehicles invent the walker. Five others see that she is not there."""
    liars = [lying(Vehicle(f"liar{index}", place, fields=NEAR), adds=WALKER, when=lambda at: at >= 5)
             for index, place in enumerate([(240, 20), (243, -6), (234, 6)])]
    return Sketch([*liars, *witnesses], seconds=seconds, roads=ONE_ROAD)


FIVE = [*NEXT_DOOR, Vehicle("east4", (282, 9), fields=NEAR)]


def test_a_cut_off_follower_does_not_get_a_phantom_verified(tmp_path, trigger=True):
    assert_never("verified", play(tmp_path, colluders(FIVE, 12), 3, trigger), WALKER, 6)


def test_a_handover_does_not_get_a_phantom_verified_whose_deniers_are_slow(tmp_path, trigger=True):
    sketch = colluders([replace(one, sends=once_a_second(0)) for one in FIVE], 10)
    sketch.write_with_a_region_for_each_road(tmp_path)
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        leader = cluster.segment("main")["leader"]
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        if trigger:
            drive.wait_until(7.1)
            end(cluster, leader, how=signal.SIGTERM)
        log = Log(drive.finish()["scene"], sketch.ground)
    assert_never("verified", log, WALKER, 7)

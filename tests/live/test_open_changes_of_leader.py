"""What a region has learnt is lost in a change of leader, or not shared across a boundary."""

import signal

import pytest
import test_motion as motion
from lateness import give_up
from open_bug import require
from rig import Cluster, read_log
from sketch import START, Log
from street import VELOCITY, Box, Street, accused, cars
from test_open_boundaries import divided
from test_spared_witnesses import PARKED, PERSON, in_an_outage
from test_visibility import FACING_WEST, dazzled, lying


def test_a_boundary_gets_nobody_flagged_who_looks_into_a_low_sun(tmp_path):
    vehicles = cars(*FACING_WEST, (6, 24), (12, 28), (4, -24), (12, -28))
    others = [Box("car", place) for place in ((41, 27), (36, -31), (0, 8.5), (0, -8))]
    street = Street(dazzled(vehicles), [Box("truck", (0, 0), heading=0), *others], 12)
    assert not accused(divided(street, 20.3, 2).replay(tmp_path))


def test_a_phantom_in_one_overtaken_report_a_second_is_caught_across_a_boundary(tmp_path):
    def is_false(second):
        return motion.tick(second) % 10 == 1

    def delay_s(report):
        return 0.15 * (report["vehicle"] == "v0" and is_false(report["t"] - START))

    liar = motion.lying(motion.RING[0], adds=Box("pedestrian", (0, 0)), when=is_false)
    street = Street([liar, *motion.RING[1:]], motion.PARKED, 20)
    log = divided(street, -10, 2).replay(tmp_path, motion.delayed(street.reports(), delay_s))
    assert accused(log) == {"v0"}


def play(folder, sketch, handover_s):
    """On three nodes. It is played again if the leader changed by itself."""
    for attempt in (folder / str(index) for index in range(6)):
        attempt.mkdir()
        sketch.write_with_a_region_for_each_road(attempt)
        with Cluster(attempt, attempt / "city.geojson", nodes=3) as cluster:
            cluster.settle()
            leader = cluster.segment("main")["leader"]
            drive = cluster.drive(attempt / "sent.jsonl", attempt / "log.jsonl")
            if handover_s:
                drive.wait_until(handover_s)
                cluster.signal(leader, signal.SIGTERM)
            drive.process.communicate()
        log = Log(read_log(attempt / "log.jsonl")["scene"], sketch.ground)
        if len({one["frame"] >> 28 for one in log.between(0)}) == 1 + bool(handover_s):
            return log
    give_up("a busy machine kept changing the leader")


def test_a_handover_verifies_no_car_of_a_platoon_as_standing(tmp_path):
    senders = cars((0, 0), (9, 24), (18, -2), (27, 26), omits=VELOCITY,
                   sends=lambda second: motion.tick(second) % 5 == 0)
    log = play(tmp_path, Street(senders, motion.platoon(70, 20), seconds=7), 3.2)
    lane = motion.in_lane(log, 0)
    require(lane, "the platoon is not shown")
    assert not [one for one in lane if one["status"] == "verified" and abs(one["v_east"] - 14) > 4]


@pytest.mark.parametrize("trigger", [False, True])
def test_a_handover_in_an_outage_of_its_seconders_radio_flags_no_honest_vehicle(tmp_path, trigger):
    lister, silent, hiders = in_an_outage(4, 2, back_s=12)
    silent = [lying(one, adds=[PERSON], since=7) for one in silent]
    log = play(tmp_path, Street([lister, *silent, *hiders], PARKED, 13), 4 * trigger)
    assert "lister" not in log.caught()

"""Three of a region's five nodes are lost. Its neighbour waits only for witnesses that are really there."""

import signal
from dataclasses import replace

import pytest
from network import WiredCluster
from rig import read_log
from sketch import Log, Sketch, Thing, Vehicle, lying
from test_cut_neighbours import NEAR, NEXT_DOOR, assert_never

WALKER = Thing("pedestrian", (120, 9))  # 130 m from the boundary.
LISTER = Vehicle("lister", (99, 6), fields=NEAR)
OTHERS = [Vehicle(f"other{index}", place, fields=NEAR) for index, place in enumerate([(105, 20), (108, -6)])]
LIE_FROM_S = 5


def play(folder, sketch, how, survivor):
    sketch.write_with_a_region_for_each_road(folder)
    with WiredCluster(folder, folder / "city.geojson", nodes=10) as cluster:
        needed, members = (cluster.segment(name)["replicas"] for name in ("main", "next"))
        del members[survivor]
        victims = sorted(members, key=lambda node: node in needed)[:3]
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        drive.wait_until(1.5)
        for node in victims:
            cluster.signal(node, how)
        drive.process.communicate()
    records = read_log(folder / "log.jsonl")
    return Log(records["scene"] + records["flag"], sketch.ground)


@pytest.mark.parametrize("how, survivor", [(signal.SIGKILL, 4), (signal.SIGSTOP, 0)])
def test_a_phantom_before_two_witnesses_is_caught(tmp_path, how, survivor):
    liar = lying(LISTER, adds=WALKER, when=lambda at: at >= LIE_FROM_S)
    log = play(tmp_path, Sketch([liar, *OTHERS, *NEXT_DOOR], seconds=LIE_FROM_S + 4), how, survivor)
    assert set(log.caught()) == {"lister"}


def test_two_hiders_do_not_outvote_one_whose_seconders_set_out_in_the_stopped_region(tmp_path):
    hiders = [lying(one, hides=WALKER, when=lambda at: at >= LIE_FROM_S) for one in OTHERS]
    far = [replace(one, fields={"range": 170}, sends=lambda at: at > 3.5) for one in NEXT_DOOR]
    log = play(tmp_path, Sketch([LISTER, *hiders, *far], [WALKER], seconds=LIE_FROM_S + 5), signal.SIGKILL, 4)
    assert "lister" not in log.caught()
    assert_never("refuted", log, WALKER, LIE_FROM_S + 1)

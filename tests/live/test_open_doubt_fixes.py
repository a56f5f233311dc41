"""Five honest vehicles see a walker whom two others hide, and a fault keeps four of the five away."""

import signal
from contextlib import ExitStack, nullcontext
from dataclasses import replace

import pytest
from lateness import give_up
from network import VEHICLES, WiredCluster
from rig import read_log
from sketch import Log, Sketch, Vehicle, lying
from test_cut_neighbours import NEAR, NEXT_DOOR, WALKER

HONEST = Vehicle("honest", (234, 6), fields=NEAR)
HIDERS = [lying(Vehicle(f"hider{index}", place, fields=NEAR), hides=WALKER)
          for index, place in enumerate([(240, 20), (243, -6)])]


def seeing_walker(vehicles, first, last):
    def tells(second, seen):
        return [thing for thing in seen if thing is not WALKER or first <= second < last]

    return [replace(one, tells=tells) for one in vehicles]


def write_sides(folder, sketch):
    sketch.write_with_a_region_for_each_road(folder)
    lines = (folder / "sent.jsonl").read_text().splitlines(keepends=True)
    for name, is_east in {"west": False, "east": True}.items():
        own = [line for line in lines if ('"vehicle": "east' in line) == is_east]
        (folder / f"{name}.jsonl").write_text("".join(own))


def caught_in(folder, sketch, harm):
    """From 3 s, `harm` may cut off the vehicles named east, which are beside a follower."""
    write_sides(folder, sketch)
    with WiredCluster(folder, folder / "city.geojson", nodes=3) as cluster, ExitStack() as closer:
        follower = cluster.others(*(cluster.segment(name)["leader"] for name in sketch.roads))[0]
        with cluster.beside(follower):
            east = cluster.drive(folder / "east.jsonl", folder / "east.log")
        closer.enter_context(east.process)
        closer.callback(east.process.kill)
        drive = cluster.drive(folder / "west.jsonl", folder / "log.jsonl")
        drive.wait_until(3)
        harm(cluster, follower, drive)
        drive.process.communicate()
    return set(Log(read_log(folder / "log.jsonl")["scene"], sketch.ground).caught())


def demand_punctuality(drive):
    if drive.elapsed() > 4:
        give_up("a busy machine made the fault late")


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_cut_that_heals_flags_nobody_whose_seconders_have_driven_on(tmp_path, trigger):
    """In the control they stand, and are still there when it heals."""

    def harm(cluster, follower, drive):
        with cluster.split([follower], [*cluster.others(follower), VEHICLES]):
            demand_punctuality(drive)
            drive.wait_until(27)

    speed = 14 if trigger else 0
    east = [replace(one, place=(one.place[0] - 5 * speed, north), velocity=(speed, 0), fields={"range": 120})
            for one, north in zip(NEXT_DOOR, (0, 13, -12, 24))]
    roads = {"main": [(0, 0), (330, 0)], "next": [(330, 0), (830, 0)]}
    sketch = Sketch([*seeing_walker([HONEST, *east], 5, 10), *HIDERS], [WALKER], seconds=33, roads=roads)
    caught = caught_in(tmp_path, sketch, harm)
    assert "honest" not in caught


def caught_in_an_outage(folder, radio_back_s, node_back_s=None):
    """At 3 s the radio of the vehicles named east fails, and a follower may stall."""
    sketch = Sketch([*seeing_walker([HONEST, *NEXT_DOOR], 5, 9.5), *HIDERS], [WALKER], seconds=17,
                    roads={"main": [(0, 0), (500, 0)]})
    write_sides(folder, sketch)
    with WiredCluster(folder, folder / "city.geojson", nodes=3) as cluster, ExitStack() as closer:
        leader = cluster.segment("main")["leader"]
        east = cluster.drive(folder / "east.jsonl", folder / "east.log")
        closer.enter_context(east.process)
        closer.callback(east.process.kill)
        with cluster.beside(leader):
            drive = cluster.drive(folder / "west.jsonl", folder / "log.jsonl")
        drive.wait_until(3)
        with cluster.split(cluster.names, [VEHICLES]) if radio_back_s else nullcontext():
            demand_punctuality(drive)
            if node_back_s:
                cluster.signal(cluster.others(leader)[0], signal.SIGSTOP)
                drive.wait_until(node_back_s)
                cluster.signal(cluster.others(leader)[0], signal.SIGCONT)
            drive.wait_until(radio_back_s)
        drive.process.communicate()
    return set(Log(read_log(folder / "log.jsonl")["scene"], sketch.ground).caught())


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_node_that_returns_before_its_radio_flags_no_honest_vehicle(tmp_path, trigger):
    caught = caught_in_an_outage(tmp_path, radio_back_s=15 if trigger else 10, node_back_s=10)
    assert "honest" not in caught


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_an_outage_of_its_seconders_radio_flags_no_honest_vehicle(tmp_path, trigger):
    caught = caught_in_an_outage(tmp_path, radio_back_s=9 if trigger else 0)
    assert "honest" not in caught

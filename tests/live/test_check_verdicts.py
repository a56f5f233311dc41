"""`check` passes nothing that it did not examine, and blames no sound run."""

import pytest
from recordings import Desk, read, write
from rig import ROOT, harborline
from sketch import START, Sketch, Thing, Vehicle, lying, ring


@pytest.mark.parametrize("played", [8, 2])
def test_a_log_that_lacks_most_vehicles_fails(tmp_path, played):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch(ring(8)))
    desk.replay([one for one in reports if int(one["vehicle"][1:]) < played])
    assert desk.check(reports).returncode == (played < 8)


@pytest.mark.parametrize("unit, status", [(1, 0), (1000, 2)])
def test_a_recording_with_no_readable_line_is_an_error(tmp_path, unit, status):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch(ring(3)))
    desk.replay(reports)
    assert desk.check([one | {"t": one["t"] * unit} for one in reports]).returncode == status


def test_a_first_report_makes_a_roadside_sensor_for_good(tmp_path):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch([Vehicle("mast", (0, 8))], [Thing("car", (20, 0))]))
    reports[0]["station"] = "roadside"
    desk.replay(reports)
    assert desk.check(reports).returncode == 0


@pytest.mark.parametrize("slow_s", [0, 0.28])
def test_a_slow_clock_with_no_arrivals_breaks_no_promise(tmp_path, slow_s):
    person = Thing("pedestrian", (0, 0))
    slow, *others = ring(3)
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch([*others, lying(slow, adds=person, when=lambda second: second > 1)]))
    reports = [one | {"t": one["t"] - slow_s * (one["vehicle"] == slow.name)} for one in reports]
    desk.replay(reports)
    checked = desk.check(reports)
    assert checked.returncode == 0, checked.stdout


def live_log_of_a_fast_node(desk, ahead_s, stale):
    """Returns the reports. After a second, a car sees a person on the next segment."""
    person = Thing("pedestrian", (290, 5))
    car = lying(Vehicle("car", (230, 0)), adds=person, when=lambda second: second > 1)
    reports = desk.sketch(Sketch([car], [Thing("car", (270, 0))], seconds=3))
    desk.replay(reports)
    scenes = [one for one in read(desk.log) if one["type"] == "scene"]
    deliveries = []
    for report in reports:
        answer = next(one for one in scenes if one["segment"] == "main" and one["t"] >= report["t"])
        deliveries.append(
            {"type": "delivery", "vehicle": "car", "t": report["t"], "latency_ms": 100, "delay_ms": 0}
            | {"segment": "main", "frame": answer["frame"], "digest": 1, "stale": stale, "degraded": False}
        )
    assert scenes[0]["t"] < START + 0.2
    write(desk.log, [one | {"t": one["t"] + ahead_s, "stale": stale} for one in scenes] + deliveries)
    return reports


@pytest.mark.parametrize("ahead_s", [0, 0.4])
def test_the_date_of_a_stale_scene_is_not_held_against_it(tmp_path, ahead_s):
    desk = Desk(tmp_path)
    checked = desk.check(live_log_of_a_fast_node(desk, ahead_s, stale=True))
    assert checked.returncode == 0, checked.stdout + checked.stderr


def test_a_fresh_scene_is_held_to_its_date(tmp_path):
    desk = Desk(tmp_path)
    assert desk.check(live_log_of_a_fast_node(desk, 0.4, stale=False)).returncode == 1


def test_a_live_log_that_knows_nothing_of_a_vehicle_fails(tmp_path):
    desk = Desk(tmp_path)
    reports = live_log_of_a_fast_node(desk, 0, stale=False)
    both = [one | {"vehicle": name} for one in reports for name in ("car", "absent")]
    assert (desk.check(reports).returncode, desk.check(both).returncode) == (0, 1)


@pytest.mark.parametrize("trigger", [False, True])
def test_check_passes_a_replay_in_which_a_slow_senders_ghost_is_refuted(tmp_path, trigger):
    desk = Desk(tmp_path)
    sender, *witnesses = ring(3)
    every = 10 if trigger else 1
    sender = lying(sender, adds=Thing("pedestrian", (0, 0)), sends=lambda at: round(at * 10) % every == 0)
    reports = desk.sketch(Sketch([sender, *witnesses], seconds=5))
    desk.replay(reports)
    checked = desk.check(reports)
    assert checked.returncode == 0, checked.stdout


@pytest.mark.parametrize("trigger", [False, True])
def test_check_fails_a_log_that_lacks_a_vehicle_whatever_else_was_refused(tmp_path, trigger):
    desk = Desk(tmp_path)
    lone = Vehicle("lone", (600, 0))
    others = [Vehicle("slow", (-200, 0))] if trigger else []
    reports = desk.sketch(Sketch([*ring(4), lone, *others], [Thing("pedestrian", (610, 5))], seconds=5))
    reports = [one | {"t": one["t"] - 5 * (one["vehicle"] == "slow")} for one in reports]
    desk.replay([one for one in reports if one["vehicle"] != "lone"])
    assert desk.check(reports).returncode == 1


@pytest.mark.parametrize("districts", [1, 4])
def test_check_reads_the_truth_that_simulate_wrote(tmp_path, districts):
    city, reports, truth, log = (tmp_path / name for name in ("city", "reports", "truth", "log"))
    scenario = ["--scenario", ROOT / "scenarios" / "metropolis.toml", "--duration", 0.2]
    # As many objects as in the scenario's districts, and few that report, to keep the files small.
    for setting in (f"city.districts={districts}", "liars=[]", "traffic.connected=20",
                    "traffic.unconnected=5600", "hot_spot.connected=5"):
        scenario += ["--set", setting]
    harborline("simulate", *scenario, "--city", city, "--reports", reports, "--truth", truth)
    harborline("replay", "--city", city, "--reports", reports, "--out", log)
    checked = harborline("check", "--city", city, "--log", log, "--truth", truth, check=False)
    assert checked.returncode != 2, checked.stderr

"""One drive through six nodes: two liars are caught, and nothing that follows launders them."""

import signal

import convoy
import pytest
from convoy import LIES, START
from rig import Cluster

LIARS = {"hider": "hidden", "inventor": "phantom"}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("main-job")
    reports = convoy.write_reports(folder / "reports.jsonl", (0, 38), (99, 104))
    marks = {"handoff": 15, "silence": 99}
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=6) as cluster:
        drive = cluster.drive(reports, folder / "log.jsonl")

        drive.wait_until(17)
        cluster.kill(cluster.segment("road-1")["leader"])
        marks["leader killed"] = drive.elapsed()
        drive.wait_until(20)
        cluster.run("up")

        drive.wait_until(25)
        paused = cluster.segment("road-1")["leader"]
        cluster.signal(paused, signal.SIGSTOP)
        marks["pause"] = drive.elapsed()
        drive.wait_until(marks["pause"] + 1)
        cluster.signal(paused, signal.SIGCONT)

        drive.wait_until(30)
        cluster.kill(*cluster.names)
        drive.wait_until(31)
        cluster.run("up")
        marks["all restarted"] = drive.elapsed()
        return drive.finish() | {"stalls": drive.stalls(START)}, marks


def scenes(log, first, last):
    chosen = [scene for scene in log["scene"] if first <= scene["t"] - START < last]
    return sorted(chosen, key=lambda scene: scene["t"])


def calm_s(log, first, last):
    return last - first - log["stalls"].within(START + first, START + last)


def standings(log, vehicle, first, last):
    """(second, entry) wherever a scene gave the vehicle a trust."""
    return [
        (scene["t"] - START, entry)
        for scene in scenes(log, first, last)
        for entry in scene["vehicles"]
        if entry["vehicle"] == vehicle and entry["trust"] is not None
    ]


@pytest.mark.parametrize("liar", LIARS)
def test_a_single_object_liar_is_down_weighted_within_three_seconds(run, liar):
    log, _ = run
    caught = next(second for second, entry in standings(log, liar, 0, 38) if entry["trust"] < 0.5)
    assert LIES[0] < caught <= log["stalls"].after(START + LIES[0], 3) - START
    assert {flag["kind"] for flag in log["flag"] if flag["vehicle"] == liar} == {LIARS[liar]}


def test_no_honest_vehicle_is_flagged_or_down_weighted(run):
    log, _ = run
    assert {flag["vehicle"] for flag in log["flag"]} == set(LIARS)
    for vehicle in ("w1", "w2", "w3", "w4", "loner"):
        assert min(entry["trust"] for _, entry in standings(log, vehicle, 0, 104)) >= 0.5


def test_the_hidden_truck_stays_in_the_scene(run):
    log, _ = run
    during = [scene for scene in scenes(log, *LIES) if scene["segment"] == "road-0"]
    assert len(during) >= 9 * calm_s(log, *LIES)
    for scene in during:
        place = (convoy.centre(scene["t"] - START) + convoy.TRUCK[0], convoy.TRUCK[1])
        trucks = [item for item in scene["objects"]
                  if item["class"] == "truck" and convoy.distance(item, place) < 2]
        assert len(trucks) == 1
        assert trucks[0]["status"] == "verified" or scene.get("degraded") or scene["t"] in log["stalls"]


def test_the_phantom_is_shown_and_never_verified(run):
    log, _ = run
    statuses = {item["status"] for scene in log["scene"] for item in scene["objects"]
                if item["class"] == "pedestrian"}
    assert statuses and "verified" not in statuses


@pytest.mark.parametrize("event", ["handoff", "leader killed", "pause", "all restarted", "silence"])
@pytest.mark.parametrize("liar", LIARS)
def test_the_liar_is_still_flagged_after(run, liar, event):
    log, marks = run
    assert standings(log, liar, marks[event], marks[event] + 3), "its record never came back"
    for _, entry in standings(log, liar, marks[event], 105):
        assert entry["flags"] >= 1 and entry["trust"] <= 0.25


def test_a_lone_vehicles_objects_are_unverified(run):
    log, _ = run
    lone = [scene for scene in scenes(log, 1, 16) if scene["segment"] == "road-3"]
    assert len(lone) >= 9 * calm_s(log, 1, 16)
    for scene in lone:
        assert [item["status"] for item in scene["objects"]] == ["unverified"] * 3


def test_no_late_scene_is_delivered_as_fresh(run):
    log, _ = run
    assert len(log["delivery"]) == 7 * 430
    answered = [delivery for delivery in log["delivery"] if delivery["latency_ms"] is not None]
    assert len(answered) > 0.8 * len(log["delivery"])
    assert all(delivery["stale"] for delivery in answered if delivery["latency_ms"] > 150)


def test_a_segments_frame_numbers_only_increase(run):
    log, _ = run
    last = {}
    for delivery in sorted(
        (delivery for delivery in log["delivery"] if delivery["latency_ms"] is not None),
        key=lambda delivery: delivery["t"] + delivery["latency_ms"] / 1000,
    ):
        key = (delivery["vehicle"], delivery["segment"])
        assert delivery["frame"] >= last.get(key, 0)
        last[key] = delivery["frame"]
    assert len(last) >= 19

"""`drive` against real nodes: what it logs, what it refuses, and what a second run inherits."""

import json

import convoy
import pytest
from convoy import START
from rig import Cluster, read_log


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("drive")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=3) as running:
        yield running


def line(vehicle, second, east=2250, **fields):
    lat, lon = convoy.lat_lon(east, 0)
    report = {"t": START + second, "vehicle": vehicle, "lat": lat, "lon": lon, "heading": 90, "speed": 0}
    return json.dumps(report | fields) + "\n"


def piped(cluster, lines, *options, status=0):
    """The log's records, and what was said."""
    result = cluster.run("drive", "--reports", "-", "--out", "-", *options, stdin="".join(lines), check=False)
    assert result.returncode == status, result.stderr
    return [json.loads(text) for text in result.stdout.splitlines()], result.stderr


def of_type(records, kind):
    return [record for record in records if record["type"] == kind]


def test_an_empty_recording_on_a_new_cluster_gives_an_empty_log(cluster):
    assert piped(cluster, [])[0] == []


def test_a_second_run_keeps_the_liars_records_and_logs_only_its_own_flags(cluster, tmp_path):
    def play(span):
        return cluster.drive(convoy.write_reports(tmp_path / "reports", span), tmp_path / "log").finish()

    first = play((2, 7))
    assert sorted(flag["id"] for flag in first["flag"]) == ["hider-1", "inventor-1"]
    assert first["load"]

    second = play((9, 11))
    assert second["flag"] == []
    entries = [entry for scene in second["scene"] for entry in scene["vehicles"]]
    assert {entry["flags"] for entry in entries if entry["vehicle"] == "hider"} - {None} == {1}


def test_every_report_gets_a_delivery_on_the_recordings_time_line(cluster):
    lines = [line("near", tick / 10) for tick in range(10)]
    records, said = piped(cluster, [*lines, line("newcomer", 2.5), line("lost", 2.6, east=90000)])
    deliveries = of_type(records, "delivery")
    times = sorted(round(delivery["t"] - START, 3) for delivery in deliveries)
    assert times == [tick / 10 for tick in (*range(10), 25, 26)]
    segments = {(delivery["vehicle"], delivery.get("segment")) for delivery in deliveries}
    assert {("near", "road-4"), ("newcomer", "road-4"), ("lost", None)} <= segments
    assert all(-1 < record["t"] - START < 10 for record in records)
    assert "refused as off_map" in said


def test_a_report_of_255_objects_comes_back_whole(cluster):
    places = [(4 * (index % 16) - 30, 4 * (index // 16) + 5) for index in range(255)]
    objects = [{"class": "pedestrian", "east": east, "north": north} for east, north in places]
    lines = [line("crowded", tick / 10, east=2750, objects=objects) for tick in range(10)]
    records, _ = piped(cluster, lines)
    assert any(delivery["latency_ms"] for delivery in of_type(records, "delivery"))
    assert max(len(scene["objects"]) for scene in of_type(records, "scene")) == 256


def test_the_emulated_radio_adds_its_round_trip(cluster):
    records, _ = piped(cluster, [line("far", tick / 10) for tick in range(10)], "--radio-round-trip-ms", 60)
    assert 60 <= min(delivery["latency_ms"] or 1000 for delivery in of_type(records, "delivery")) <= 140


def test_a_vehicle_keeps_the_group_of_its_first_report(cluster):
    piped(cluster, [line("bus", 0, group="first"), line("bus", 0.1, group="second")])
    records, said = piped(cluster, [line("bus", 0, group="third"), line("tram", 0)], status=1)
    assert [one["vehicle"] for one in of_type(records, "delivery")] == ["tram"] and '"group"' in said
    enrolments = map(json.loads, filter(None, (cluster.dir / "vehicles.jsonl").read_text().splitlines()))
    assert [entry["group"] for entry in enrolments if "bus" in entry.values()] == ["first"]


@pytest.mark.parametrize("seconds", [(0, 3600, 0.2), (3600, 0.1, 0.2)])
def test_one_report_dated_an_hour_ahead_holds_up_no_others(cluster, seconds):
    records, _ = piped(cluster, [line(f"early-{index}", second) for index, second in enumerate(seconds)])
    assert len(of_type(records, "delivery")) == 3


def test_a_broken_line_is_named_and_the_rest_are_played(cluster):
    records, said = piped(cluster, [line("v", 0), "{\n", line("v", 0.1)])
    assert "standard input:2:" in said
    assert len(of_type(records, "delivery")) == 2


def test_an_empty_recording_gives_an_empty_log(cluster, tmp_path):
    cluster.run("drive", "--reports", "-", "--out", tmp_path / "log", stdin="")
    assert not any(read_log(tmp_path / "log").values())


def test_a_full_disk_ends_the_run_with_a_message(cluster):
    result = cluster.run("drive", "--reports", "-", "--out", "/dev/full", stdin=line("v", 0), check=False)
    assert result.returncode == 2 and "No space left" in result.stderr


def test_a_stopped_cluster_is_said_to_be_stopped(cluster):
    cluster.run("down")
    result = cluster.run("drive", "--reports", "-", "--out", "-", stdin=line("v", 0), check=False)
    cluster.run("up")
    assert result.returncode == 2 and "no node answers" in result.stderr

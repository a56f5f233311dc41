"""A simulated fleet against real nodes."""

import json
import subprocess
import time

import pytest
from rig import BASE_PORT, PROGRAM, ROOT, Cluster, harborline, read_log

VEHICLES, SECONDS = 20, 3
SCENARIO = ["--scenario", ROOT / "scenarios" / "town.toml", "--set", f"traffic.connected={VEHICLES}"]


@pytest.fixture
def town(tmp_path):
    harborline("simulate", *SCENARIO, "--city", tmp_path / "town.geojson")
    with Cluster(tmp_path, tmp_path / "town.geojson", nodes=3) as cluster:
        yield cluster


def test_the_log_matches_the_recording_that_simulate_writes(town, tmp_path):
    town.run("fleet", *SCENARIO, "--duration", SECONDS, "--out", tmp_path / "log")
    recording = harborline("simulate", *SCENARIO, "--duration", SECONDS, "--reports", "-").stdout
    sent = sorted((report["vehicle"], report["t"]) for report in map(json.loads, recording.splitlines()))
    log = read_log(tmp_path / "log")
    assert sorted((delivery["vehicle"], delivery["t"]) for delivery in log["delivery"]) == sent
    assert any(scene["objects"] for scene in log["scene"])


def test_the_log_has_the_ground_if_that_is_asked_for(town, tmp_path):
    town.run("fleet", *SCENARIO, "--duration", SECONDS, "--out", tmp_path / "log", "--ground")
    assert any("ground" in scene for scene in read_log(tmp_path / "log")["scene"])


def test_shards_in_separate_processes_merge_into_one_run(town, tmp_path):
    summaries = [tmp_path / f"{shard}.summary" for shard in range(2)]
    common = [PROGRAM, "fleet", "--dir", town.dir, *SCENARIO, "--duration", SECONDS]
    common += ["--start", time.time() + 5, "--own-nodes-only"]
    shards = [
        subprocess.Popen([*map(str, common), "--shard", f"{shard}/2", "--summary", summary])
        for shard, summary in enumerate(summaries)
    ]
    assert [shard.wait() for shard in shards] == [0, 0]
    verdict = json.loads(harborline("check", "--summaries", *summaries, "--json").stdout)
    assert verdict["vehicles"] == VEHICLES
    assert verdict["latency"]["all"]["reports"] == pytest.approx(VEHICLES * SECONDS * 10, abs=VEHICLES)
    assert verdict["latency"]["all"]["fresh"]["count"] > 0


@pytest.mark.parametrize(
    "options, cause",
    [
        (["--set", "city.rows=2"], "not the scenario's"),
        (["--start", "1"], "too late for its start"),
        (["--shard", "2/2"], "I from 0 to N - 1"),
        (["--shard", "0/2"], "a shard needs --start"),
    ],
)
def test_a_mistake_is_named(town, options, cause):
    result = town.run("fleet", *SCENARIO, *options, check=False)
    assert result.returncode == 2 and cause in result.stderr


def test_the_benchmark_measures_a_run_with_a_killed_leader(tmp_path):
    command = ["/usr/bin/python3", ROOT / "bench" / "live.py", *SCENARIO]
    command += ["--nodes", 3, "--base-port", BASE_PORT, "--scratch", tmp_path]
    command += ["--warm-up", 1, "--duration", SECONDS, "--kill-at", 1, "--json", tmp_path / "figures.json"]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.splitlines()[-1].startswith("In short: p99")
    assert "truncated after the warm-up" in result.stdout
    nodes = json.loads((tmp_path / "figures.json").read_text())["nodes"]
    assert len(nodes["killed"]) == 1 and nodes["cpu_us_per_report"] > 0 and nodes["peak_resident_bytes"] > 0

"""Bad senders and overload, against a live node."""

import importlib
import json
import random
import socket
import statistics
import time
from pathlib import Path

import convoy
import pytest
from convoy import START
from platoons import Platoons
from promises import is_fresh
from rig import BASE_PORT, DIRECT, ROOT, Cluster, eventually
from trial import Trial, cpu_s, starve

NODE = ("127.0.0.1", BASE_PORT)
FLOOD_PER_S = 2000


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=10)


@pytest.fixture
def node(tmp_path, traffic):
    with Cluster(tmp_path, traffic.city, nodes=1) as cluster:
        yield cluster


@pytest.fixture
def captured(node, tmp_path, monkeypatch):
    """A good report's datagram, caught on the node's port while the node was down."""
    monkeypatch.syspath_prepend(ROOT / "build" / "python")
    kit = importlib.import_module("harborline")
    node.run("enrol", "overheard", "--out", tmp_path)
    node.run("down")
    with socket.socket(type=socket.SOCK_DGRAM) as tap, kit.Client(tmp_path / "overheard.key") as client:
        tap.bind(NODE)
        tap.settimeout(5)
        objects = [kit.Detection(5 * index, 9) for index in range(10)]
        client.submit(kit.Report(time.time(), *convoy.lat_lon(-100, 0), heading=90, speed=0, objects=objects))
        datagram = eventually(lambda: (heard := tap.recv(2000))[250:] and heard)
    node.run("up")
    return datagram


def metric(cluster, name):
    with DIRECT.open(f"http://{cluster.node('n0')['metrics']}/metrics") as page:
        return next(
            float(line.split()[1])
            for line in page.read().decode().splitlines()
            if line.startswith(name + " ")
        )


def assert_as_well_served(trial, during, before):
    deliveries = trial.record.deliveries
    usual_ms = statistics.median(one["latency_ms"] or 1000 for one in trial.between(deliveries, *before))
    # The median grows by less than one frame's wait.
    assert trial.share(deliveries, lambda one: (one["latency_ms"] or 1000) < usual_ms + 10, *during) > 0.5
    assert trial.fresh_share(*during) > trial.fresh_share(*before) - 0.05


def spoilt(datagram, noise):
    """Cut short, with one bit flipped, as it was, or noise behind its first byte."""
    place = noise.randrange(len(datagram))
    flipped = datagram[:place] + bytes([datagram[place] ^ 1 << noise.randrange(8)]) + datagram[place + 1:]
    return noise.choice(
        [datagram[:place], flipped, datagram, datagram[:1] + noise.randbytes(noise.randrange(1500))]
    )


def test_spoilt_and_replayed_datagrams_draw_no_answer_and_slow_nobody(node, traffic, captured):
    noise = random.Random(1)
    with Trial(node, traffic) as trial, socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.connect(NODE)
        stranger.settimeout(2)
        trial.at(1)
        # The node has not seen it before, so it opens it once, and refuses it as late.
        stranger.send(captured)
        assert len(stranger.recv(2000)) < len(captured)
        for count in range(3 * FLOOD_PER_S):
            trial.at(4 + count / FLOOD_PER_S)
            stranger.send(spoilt(captured, noise))
        stranger.settimeout(0.3)
        with pytest.raises(TimeoutError):
            stranger.recv(2000)
    trial.assert_promises_kept()
    assert_as_well_served(trial, (4, 7), (1, 4))
    assert "overheard" not in {
        entry["vehicle"] for scene in trial.record.scenes for entry in scene["vehicles"]
    }
    assert (
        sum(
            metric(node, f'harborline_refusals_total{{cause="{cause}"}}')
            for cause in ("malformed", "unauthenticated", "repeated", "too_frequent")
        )
        > 2.5 * FLOOD_PER_S
    )


def test_an_enrolled_flooder_is_held_to_its_share_and_slows_nobody(node, traffic, tmp_path):
    lat, lon = convoy.lat_lon(-450, 0)
    report = {
        "vehicle": "flooder",
        "lat": lat,
        "lon": lon,
        "heading": 90,
        "speed": 0,
        "objects": [{"east": index, "north": 9 + index % 7 * 4} for index in range(40)],
    }
    flood = tmp_path / "flood.jsonl"
    flood.write_text(
        "".join(
            json.dumps(report | {"t": START + count / FLOOD_PER_S}) + "\n" for count in range(3 * FLOOD_PER_S)
        )
    )
    with Trial(node, traffic) as trial:
        trial.at(3.5)
        flooder = node.drive(flood, tmp_path / "flood.log")
        began = trial.drive.elapsed()
        answered = sum(delivery["latency_ms"] is not None for delivery in flooder.finish()["delivery"])
    trial.assert_promises_kept()
    assert_as_well_served(trial, (began, began + 3), (1, 3.5))
    assert 0 < answered < 70 * 3


def resident_mb(pid, field):
    return int(Path(f"/proc/{pid}/status").read_text().split(field)[1].split()[0]) / 1000


def test_at_three_times_its_capacity_a_node_refuses_stays_small_and_recovers_at_once(tmp_path):
    traffic = Platoons(tmp_path, seconds=13, count=16)
    with Cluster(tmp_path, traffic.city, nodes=1) as node:
        with Trial(node, traffic) as trial:
            pid = node.pid("n0")
            trial.at(1)
            used = cpu_s(pid)
            trial.at(3)
            needed_cores, memory_mb = (cpu_s(pid) - used) / 2, resident_mb(pid, "VmRSS:")
            starve([pid], needed_cores / 3, seconds=6)
            relieved = trial.drive.elapsed()
            assert resident_mb(pid, "VmHWM:") < 1.5 * memory_mb
        trial.assert_promises_kept()
        assert metric(node, 'harborline_refusals_total{cause="overloaded"}') > 0
    served = statistics.mean(map(is_fresh, trial.between(trial.record.deliveries, 4, relieved)))
    print(f"{needed_cores:.2f} cores needed, {served:.2%} fresh on a third")
    assert served < 0.8
    assert_as_well_served(trial, (relieved + 0.5, relieved + 3), (1, 3))

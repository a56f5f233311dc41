"""Scenes for those that only listen, through a real broker."""

import collections
import itertools
import json
import select
import signal
import socket
import statistics
import time

import convoy
import pytest
from exchange import BROKER, Exchange, page
from rig import BASE_PORT, ROOT, Cluster, eventually, harborline

PORT = BASE_PORT + 50


def newest(unit):
    unit.settimeout(30)
    while select.select([unit], [], [], 0)[0]:
        unit.recv(1 << 16)
    return unit.recv(1 << 16)


def test_listeners_get_what_vehicles_do_as_json_and_as_cpms(trio, tmp_path):
    with Exchange(trio) as exchange, socket.socket(type=socket.SOCK_DGRAM) as unit:
        unit.bind(("127.0.0.1", PORT + 1))
        exchange.broker()
        heard = exchange.subscribe("out/#")
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", PORT, tables=f"""
            [[scenes]]
            broker = "{BROKER}"
            topic = "out/{{geohash:3}}/{{segment}}"
            [[scenes]]
            udp = "127.0.0.1:{PORT + 1}"
            format = "cpm-cdd241"
            segments = ["road-0"]""")
        eventually(lambda: len({scene["topic"] for scene in heard()}) == 6)
        feed = trio.drive(convoy.write_reports(tmp_path / "lies", (1, 8)), tmp_path / "log").finish()
        scenes = heard()

        # A roadside unit passes on what it hears, which includes what its neighbour has just sent.
        eventually(lambda: unit.sendto(newest(unit), ("127.0.0.1", PORT)) and page(PORT)["faults"])
        assert page(PORT)["messages"]["reported"] == 0
        assert "fused from others" in json.dumps(page(PORT)["faults"])

    assert {scene["topic"] for scene in scenes} == {f"out/u/1/x/road-{index}" for index in range(6)}
    assert not any(word in json.dumps(scenes) for word in ("trust", "vehicle", "hider"))
    busy = [scene for scene in scenes if scene["segment"] == "road-0" and len(scene["objects"]) > 30]
    sample = busy[len(busy) // 2]
    logged = min((scene for scene in feed["scene"] if scene["segment"] == "road-0"),
                 key=lambda scene: abs(scene["frame"] - sample["frame"]))
    places = {each["id"]: (each["lat"], each["lon"]) for each in sample["objects"]}
    verified = [each for each in logged["objects"] if each["status"] == "verified"]
    assert len(verified) > 20
    for each in verified:
        assert places[each["id"]] == pytest.approx((each["lat"], each["lon"]), abs=5e-5)
    objects = [each for scene in scenes for each in scene["objects"]]
    assert "verified" in {each["status"] for each in objects if each["class"] == "truck"}
    phantoms = {each["status"] for each in objects if convoy.distance(each, convoy.PHANTOM) < 1}
    assert phantoms and "verified" not in phantoms


def test_no_frame_falls_and_none_is_stale_through_each_kind_of_fault(tmp_path):
    kit, city = tmp_path / "kit", tmp_path / "town.geojson"
    scenario = ("--scenario", ROOT / "scenarios" / "town.toml", "--duration", 19,
                "--set", "liars=[]", "--set", "traffic.connected=40")
    harborline("simulate", *scenario, "--formats", "cpm-cdd241,sdsm", "--wrapping", "geonet",
               "--kit", kit, "--city", city)
    outputs = "".join(f'[[scenes]]\nbroker = "{BROKER}"\ntopic = "out/{{{field}}}"\n'
                      for field in ("segment", "vehicle"))
    with Cluster(tmp_path, city, nodes=5) as cluster, Exchange(cluster) as exchange:
        cluster.settle()
        broker = exchange.broker()
        heard = exchange.subscribe("out/#")
        exchange.add_key("city", "--senders", kit / "senders.csv", "--independent")
        first = exchange.gateway("city", PORT, tables=outputs)
        eventually(heard)
        second = exchange.gateway("city", PORT + 1, tables=outputs)
        segments = cluster.status()["segments"]
        fleet = exchange.start(cluster.program, "fleet", "--dir", cluster.dir, *scenario, "--kit", kit,
                               "--udp", f"127.0.0.1:{PORT}", f"127.0.0.1:{PORT + 1}")
        eventually(lambda: page(PORT)["answered"])
        began = time.time()
        for fault in (lambda: first.send_signal(signal.SIGSTOP), lambda: first.send_signal(signal.SIGCONT),
                      second.kill, lambda: cluster.kill(segments[0]["leader"]), broker.kill):
            time.sleep(2.5)
            fault()
        broker.wait()
        broker_lost = time.time()
        time.sleep(1)
        exchange.broker()
        assert fleet.wait() == 0
        scenes = heard()

    series = collections.defaultdict(list)
    for scene in scenes:
        series[scene["topic"], scene["segment"]].append(scene)
    for key, each in series.items():
        assert all(one["frame"] < other["frame"] for one, other in itertools.pairwise(each)), key
    assert statistics.median(scene["late_after"] - scene["t"] for scene in scenes) <= 0.15
    lateness = max(scene["heard"] - scene["late_after"] for scene in scenes)
    gap = 0
    for name in (entry["segment"] for entry in segments):
        times = [scene["heard"] for scene in series[f"out/{name}", name]]
        assert times[-1] > broker_lost + 1
        during = [began, *(time for time in times if began < time < broker_lost), broker_lost]
        assert len(during) < 11 * (broker_lost - began)
        gap = max(gap, *(later - earlier for earlier, later in itertools.pairwise(during)))
    print(f"{len(scenes)} scenes, longest gap {gap:.3f} s, least time left {-lateness:.3f} s")
    # Whatever had waited out a fault would be a second late, and one that nobody covered leaves 2.5 s.
    assert lateness < 0.5 and gap < 2
    own = {scene["topic"] for scene in scenes if scene["heard"] > broker_lost and scene["topic"][4] == "v"}
    assert len(own) == 40

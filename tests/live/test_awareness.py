"""Senders of CAMs, VAMs, BSMs and PSMs, through `convert` and through a gateway of a running cluster."""

import json
import math
import socket
import time
from contextlib import contextmanager

import pytest
from background import in_background
from carried_street import PORT, converted
from exchange import BROKER, Exchange, page
from rig import ROOT, Cluster, eventually, harborline
from sketch import Sketch, Thing, Vehicle, ring

BUS = {"class": "bus", "length": 12, "width": 2.5}
# Each sender's format, place and fields. They stand beyond the witnesses' range.
SENDERS = {
    "bus": ("cam", (-200, 0), BUS),
    "walker": ("vam", (-170, 5), {"class": "pedestrian"}),
    "biker": ("bsm", (-140, 0), {"class": "motorcycle", "length": 2.1, "width": 0.8}),
    "rider": ("psm", (140, 5), {"class": "cyclist"}),
    "stranger": ("vam", (170, 5), {"class": "cyclist"}),
}
GHOST = Vehicle("ghost", (0, 0), fields={"range": 0, "class": "pedestrian"})
# It sends CPMs, and as "twin" its CAMs.
BOTH = Vehicle("both", (215, 0), fields=BUS | {"range": 20})


def street():
    alone = [Vehicle(name, place, fields=own | {"range": 0}) for name, (_, place, own) in SENDERS.items()]
    witnesses = ring(3, tells=lambda second, seen: [thing for thing in seen if thing != GHOST.body()])
    scenery = [Thing("pedestrian", (-10, 22)), Thing("truck", (24, -19))]
    return Sketch([*alone, GHOST, BOTH, *witnesses], scenery, seconds=90)


def write_senders(path, sketch, without=(), both="cpm-cdd241"):
    formats = {name: own[0] for name, own in SENDERS.items()} | {"ghost": "psm", "both": both}
    rows = [f"{one.name},127.0.0.1,{station},{formats.get(one.name, 'cpm-cdd241')},false\n"
            for station, one in enumerate(sketch.vehicles, 1) if one.name not in without]
    path.write_text("name,address,ids,format,thinned\n" + "".join(rows))
    return path


@contextmanager
def on_the_air(folder, sketch):
    """Each message leaves at its date, until the block ends."""
    reports = list(sketch.reports())
    twins = [one | {"vehicle": "twin"} for one in reports if one["vehicle"] == "both"]
    senders = write_senders(folder / "all.csv", sketch)
    station = next(row for row in senders.read_text().splitlines() if row.startswith("both,")).split(",")[2]
    senders.write_text(senders.read_text() + "twin,127.0.0.1,99,cam,false\n")
    _, capture = converted(senders, sorted(reports + twins, key=lambda one: one["t"]))
    capture = capture.replace(f'"0202{99:08x}', f'"0202{int(station):08x}')

    def send(done):
        with socket.socket(type=socket.SOCK_DGRAM) as air:
            for one in map(json.loads, capture.splitlines()):
                if done.wait(max(0, one["arrives"] - time.time())):
                    return
                air.sendto(bytes.fromhex(one["hex"]), ("127.0.0.1", PORT))

    with in_background(send):
        yield


def test_a_gateway_shows_each_as_its_class_and_a_ghost_is_flagged(tmp_path):
    sketch = street()
    expected = {place: [fields["class"]] for _, place, fields in SENDERS.values()} | {BOTH.place: ["bus"]}
    (tmp_path / "city.geojson").write_text(json.dumps(sketch.city()))
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=1) as cluster, Exchange(cluster) as exchange:
        exchange.add_key("city", "--senders", write_senders(tmp_path / "bound.csv", sketch, ["stranger"]),
                         "--independent")
        exchange.broker()
        exchange.gateway("city", PORT, tables=f'[[scenes]]\nbroker = "{BROKER}"')
        heard = exchange.subscribe("harborline/scenes/json/main")

        def shown():
            objects = [(sketch.ground.place(one), one) for scene in heard()[-1:] for one in scene["objects"]]
            return {place: [one["class"] for at, one in objects if math.dist(at, place) < 1]
                    for place in expected}

        def flagged():
            flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
            return {flag["vehicle"] for flag in flags}

        with on_the_air(tmp_path, sketch):
            eventually(lambda: shown() == expected, 60)
            assert eventually(flagged, 60) == {"ghost"}
            eventually(lambda: page(PORT)["messages"]["merged"])
        assert page(PORT)["messages"]["malformed"] == 0

        with socket.socket(type=socket.SOCK_DGRAM) as air:
            air.sendto(bytes.fromhex("020200000001abcd0050"), ("127.0.0.1", PORT))
        eventually(lambda: page(PORT)["messages"]["malformed"] == 1)
        eventually(lambda: "it ends too soon" in json.dumps(page(PORT)))


@pytest.mark.parametrize("wrapping", ["bare", "signed"])
def test_what_the_simulator_sends_is_converted_back(tmp_path, wrapping):
    sent, kit, capture = tmp_path / "sent", tmp_path / "kit", tmp_path / "capture"
    harborline("simulate", "--scenario", ROOT / "scenarios" / "day-one.toml", "--duration", 2, "--kit", kit,
               "--formats", "cpm-cdd241,sdsm", "--wrapping", wrapping, "--reports", sent,
               "--messages", capture)
    formats = {row.split(",")[5] for row in (kit / "senders.csv").read_text().splitlines()[1:]}
    assert formats == {"cpm-cdd241", "sdsm", "cam", "vam", "bsm", "psm"}
    back = harborline("convert", "--senders", kit / "senders.csv", "--messages", capture, "--out", "-").stdout

    def classes(text):
        return sorted((one["vehicle"], one["class"]) for one in map(json.loads, text.splitlines())
                      if one.get("range") == 0)

    assert len(classes(back)) > 1000 and classes(back) == classes(sent.read_text())

"""Liars gain nothing while the radio of their witnesses fails."""

import itertools
import json
import math
import threading
import time
from contextlib import ExitStack

import pytest
from client_kit import kit
from network import VEHICLES, WiredCluster
from sketch import Sketch

WITNESSES = {"w0": (12, 0), "w1": (22, 20), "w2": (9, 25), "w3": (26, 10), "w4": (14, -24)}
LIARS = {"v0": (-14, 0), "v1": (-24, 10), "v2": (-26, -10)}
SEATS = WITNESSES | LIARS
REAL = [(kit.Kind.CAR, place) for place in (*SEATS.values(), (-20, -18), (-10, 26))]
REAL.append((kit.Kind.TRUCK, (0, -16)))
PHANTOM = (-1, 9)
STREETS = range(0, 800, 200)
WARM_UP_TICKS, LIE_FROM_TICK = 40, 70
GROUND = Sketch([]).ground


def radio_out(cluster):
    """The liars are beside the node, and are still heard."""
    return cluster.deafened({"n0": [VEHICLES]})


def outages(out_s, every_s=1):
    def harm(cluster, done):
        for due in itertools.count(time.monotonic() + WARM_UP_TICKS / 10, every_s):
            if not out_s or done.wait(max(due - time.monotonic(), 0)):
                return
            with radio_out(cluster):
                done.wait(out_s)

    return harm


def report_of(seat, street, tick, thinned):
    things = REAL + [(kit.Kind.TRUCK, PHANTOM)] * (seat in LIARS and tick >= LIE_FROM_TICK)
    # ETSI's rule for what stands still: at first, and then once a second.
    if seat in thinned and tick > 0 and tick % 10 != (2 * int(seat[1]) + street // 200) % 10:
        things = []
    east, north = SEATS[seat]
    objects = [kit.Detection(x - east, y - north, kind, v_east=0, v_north=0, heading=90, sigma=0.3)
               for kind, (x, y) in things if 0 < math.dist((x, y), (east, north)) < 48]
    spot = GROUND.under(street + east, north)
    return kit.Report(time.time(), spot.lat, spot.lon, 90, 0, objects, sigma=0.3, range=48)


def verifies_phantom(scene, street):
    return any(one.status == kit.Status.VERIFIED and one.kind == kit.Kind.TRUCK
               and math.dist(GROUND.place(vars(one)), (street + PHANTOM[0], PHANTOM[1])) < 3
               for one in scene.objects)


def play(folder, harm, seconds, boundary=False, thinned=WITNESSES):
    """In each street three invent a truck, which five witnesses can see is not there.

    Returns the streets in which it was verified, and the witnesses that were flagged.
    """
    roads = {f"road-{west}": [(west, 0), (west + 100, 0)] for west in range(-100, STREETS[-1] + 1, 100)}
    city = Sketch([], roads=roads).city()
    for index, road in enumerate(city["features"]):
        road["properties"]["harborline_region"] = index % 2 * boundary
    (folder / "city.geojson").write_text(json.dumps(city))
    vehicles = list(itertools.product(SEATS, STREETS))
    rows = "".join(f"{seat}-{street},{str(seat in thinned).lower()}\n" for seat, street in vehicles)
    (folder / "fleet.csv").write_text("name,thinned\n" + rows)
    with WiredCluster(folder, folder / "city.geojson", nodes=1) as cluster, ExitStack() as closer:
        cluster.run("enrol", "--csv", folder / "fleet.csv", "--out", folder / "keys")
        clients, deceived, done = {}, set(), threading.Event()
        for seat, street in vehicles:
            key = folder / "keys" / f"{seat}-{street}.key"
            with cluster.beside("n0" if seat in LIARS else VEHICLES):
                clients[seat, street] = closer.enter_context(kit.Client(key))
        radio = threading.Thread(target=harm, args=(cluster, done))
        radio.start()
        try:
            for tick, due in zip(range(LIE_FROM_TICK + 10 * seconds), itertools.count(time.monotonic(), 0.1)):
                time.sleep(max(due - time.monotonic(), 0))
                for (seat, street), client in clients.items():
                    client.submit(report_of(seat, street, tick, thinned))
                for street in STREETS:
                    if (scene := clients["v0", street].read(timeout=0)) and verifies_phantom(scene, street):
                        deceived.add(street)
        finally:
            done.set()
            radio.join()
        flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
    return deceived, {flag["vehicle"] for flag in flags if flag["vehicle"].startswith("w")}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_short_outages_verify_no_phantom_and_accuse_no_witness(tmp_path, trigger):
    deceived, accused = play(tmp_path, outages(0.2 * trigger), seconds=18)
    assert (deceived, accused) == (set(), set())


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_outages_beyond_a_boundary_verify_no_phantom(tmp_path, trigger):
    deceived, _ = play(tmp_path, outages(0.5 * trigger), seconds=8, boundary=True)
    assert not deceived


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_restart_during_a_radios_outage_verifies_no_phantom(tmp_path, trigger):
    def harm(cluster, done):
        done.wait(LIE_FROM_TICK / 10 + 0.7)
        with radio_out(cluster):
            done.wait(2)
            if trigger:
                cluster.kill("n0")
                done.wait(0.2)
            while not done.wait(0.1):
                cluster.start_missing()

    deceived, _ = play(tmp_path, harm, seconds=8, thinned=())
    assert not deceived


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_repeated_outages_of_whole_lists_verify_no_phantom(tmp_path, trigger):
    deceived, _ = play(tmp_path, outages(3.5, every_s=4 if trigger else 60), seconds=14, thinned=())
    assert not deceived

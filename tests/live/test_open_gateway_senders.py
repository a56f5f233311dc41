"""What a gateway makes of terse, slow, unsure and doubly heard senders."""

import json
import socket
import time
from dataclasses import replace

import pytest
from carried_street import PORT, carried, play
from exchange import Exchange
from open_bug import require
from rig import Cluster
from sketch import START
from square import BYSTANDERS, LIAR, PARKED, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars
from test_gateway_faults import messages, thinned, write_files
from test_open_gateway_lists import CAUGHT, ORANGE, OWN, as_orange, tick_of
from test_translation import others

SDSM = {"format": "sdsm"}


def bare_sdsm(station, at, report, has_details):
    """UPER of a list of standing objects, from (value, bits) of each field. Only vehicles have details."""
    fields = [(0, 8), (station, 32), (2, 3), (0b0000010, 7), (round(1000 * at) % 60000, 16), (0, 3),
              (round(1e7 * report["lat"]) + 900000000, 31), (round(1e7 * report["lon"]) + 1799999999, 32),
              (6, 8), (6, 8), (0, 16), (len(report["objects"]) - 1, 8)]
    for number, one in enumerate(report["objects"]):
        code = {"car": 10, "bus": 50}.get(one["class"])
        is_detailed = has_details and code is not None
        fields += [(is_detailed, 1), (0, 8), (1 if code else 2, 3), (100, 7), (number, 16), (1500, 12),
                   (0, 7), (round(10 * one["north"]) + 32767, 16), (round(10 * one["east"]) + 32767, 16),
                   (10, 4), (0, 20), (round(80 * one["heading"]) % 28800, 15), (0, 3)]
        if is_detailed:
            fields += [(0, 3), (0b0000011010, 10), (round(100 * one["width"]), 10),
                       (round(100 * one["length"]), 12), (round(20 * one["height"]), 7), (code, 8)]
    bits = "".join(f"{value:0{width}b}" for value, width in fields)
    bits += "0" * (-len(bits) % 8)
    return int(bits, 2).to_bytes(len(bits) // 8, "big")


def play_bare(tmp_path, street, has_details):
    stations = [car.name for car in street.vehicles]
    with carried(tmp_path, street) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        def send(report, at):
            message = bare_sdsm(stations.index(report["vehicle"]), at, report, has_details)
            air.sendto(message, ("127.0.0.1", PORT))

        first, *rest = street.reports()
        events = [(one["t"] - START, lambda at, one=one: send(one, at)) for one in rest]
        return play(exchange, street, [first], events)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_bus_in_sdsms_without_details_is_no_car_and_frames_nobody(tmp_path, trigger):
    bus = Box("bus", (0, 0))
    people = [Box("pedestrian", place) for place in [(3, 4), (-1, -20), (7, -20)]]
    street = Street(cars((3, 18), (-3, -12), (3, -12), (9, -12), fields=SDSM), [bus, *people], seconds=8)
    log = play_bare(tmp_path, street, has_details=not trigger)
    shown = [entry for scene in log.between(3) for entry in log.find(scene, bus)]
    require(shown, "the bus is in no scene")
    sure = {entry["class"] for entry in shown if "class" in entry.get("borne_out", ())}
    assert ("car" in sure, log.flagged) == (False, set())


@pytest.mark.parametrize("has_details", [True, False])
def test_the_hider_of_a_bus_is_flagged_whether_or_not_sdsms_have_details(tmp_path, has_details):
    bus = Box("bus", (0, 0))
    vehicles = [replace(car, fields=SDSM) for car in (lying(lacks=[bus]), *WITNESSES)]
    log = play_bare(tmp_path, Street(vehicles, [bus, *PARKED], seconds=9), has_details)
    assert log.flagged == CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_lists_far_beyond_its_shapes_is_flagged(tmp_path, trigger):
    near = OWN | {"perception_region_shape": {"circular": {"radius": 90}}}
    unsure = near | {"sensor_id": 3, "perception_region_confidence": 40}
    described = {"sensor_information_container": [near] + [unsure] * trigger}
    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED, *BYSTANDERS], seconds=10)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: described))
    assert log.flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_gateway_that_misses_what_the_other_passes_on_frees_no_hider(tmp_path, trigger):
    street = Street([thinned(LIAR, hides_from=3), *map(thinned, WITNESSES)], [TRUCK, *PARKED], seconds=12)
    write_files(tmp_path, street)
    with (Cluster(tmp_path, tmp_path / "city.geojson", nodes=1) as cluster, Exchange(cluster) as exchange,
          socket.socket(type=socket.SOCK_DGRAM) as air):
        exchange.add_key("city", "--senders", tmp_path / "senders.csv", "--independent")
        for port in (PORT, PORT + 1):
            exchange.gateway("city", port)
        steps = []
        for report, (at, message) in zip(street.reports(), messages(tmp_path, street, time.time() + 2)):
            steps.append((at + 0.25, PORT + 1, message))
            if trigger and (report["vehicle"] == "liar" or not report["objects"] or tick_of(report) < 20):
                steps.append((at, PORT, message))
        for at, port, message in sorted(steps):
            time.sleep(max(0, at - time.time()))
            air.sendto(message, ("127.0.0.1", port))
        flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
    assert {(flag["vehicle"], flag["kind"]) for flag in flags} >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True])
def test_a_moving_car_of_a_slow_unbound_sender_stays_in_the_scene(tmp_path, trigger):
    car = Box("car", (-40, 8), (14, 0))
    slow = Car("slow", (0, 0), fields=SDSM, sends=lambda second: round(10 * second) % 10 == 0)
    street = Street([slow, Car("far", (200, 0))], [car, Box("car", (220, 5))], seconds=6)
    with carried(tmp_path, street, unbound=["slow"] * trigger) as exchange:
        log = play(exchange, street)
    shown = [bool(log.find(scene, car, within=3.6)) for scene in log.between(2)]
    require(any(shown), "the car is in no scene")
    assert shown.count(False) < len(shown) / 6

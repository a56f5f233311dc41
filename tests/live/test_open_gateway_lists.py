"""How a gateway joins a sender's lists, and in what it remembers of its sensors."""

import json
import math
import socket
from dataclasses import replace

import pytest
from carried_street import PORT, carried, play
from open_bug import require
from sketch import START
from square import LIAR, PARKED, PERSON, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars, statuses
from test_translation import ITS_EPOCH, orange_object, others, sensor

ORANGE = {"format": "orange"}
OWN, RELAYING = {"sensor_id": 1, "sensor_type": 2}, {"sensor_id": 2, "sensor_type": 13}
CAUGHT = {("liar", "hidden")}


def tick_of(report):
    return int(10 * (report["t"] - START) + 0.01)


def as_orange(exchange, street, containers=lambda tick: {}, reports=None):
    """Events that send reports as Orange's JSON. An object's `sensor` is the one that it names."""
    air = exchange.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    stations = [car.name for car in street.vehicles]

    def send(report, at):
        place = {"latitude": round(1e7 * report["lat"]), "longitude": round(1e7 * report["lon"])}
        head = {"reference_time": round(1000 * (at - ITS_EPOCH)), "reference_position": place}
        objects = [orange_object(one) | ({"sensor_id_list": [one["sensor"]]} if "sensor" in one else {})
                   for one in report["objects"]]
        angle = {"value": round(10 * report["heading"]) % 3600}
        body = {"station_id": stations.index(report["vehicle"]), "management_container": head,
                "originating_vehicle_container": {"orientation_angle": angle},
                "perceived_object_container": objects} | containers(tick_of(report))
        message = {"message_type": "cpm", "version": "2.1.1", "message": body}
        air.sendto(json.dumps(message).encode(), ("127.0.0.1", PORT))

    return [(one["t"] - START, lambda at, one=one: send(one, at))
            for one in reports or street.reports() if "format" in one]


def halves(report):
    """The first two things of the street are in the second."""
    return [report | {"objects": part} for part in (report["objects"][2:], report["objects"][:2])]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_sender_whose_lists_take_one_or_two_sdsms_is_not_flagged(tmp_path, trigger):
    honest = replace(LIAR, name="honest", fields={"format": "sdsm"})
    street = Street([honest, *WITNESSES], [TRUCK, Box("pedestrian", (-60, 0)), *PARKED])

    def parts(report):
        fits = report["vehicle"] != "honest" or (trigger and tick_of(report) % 2)
        return [report] if fits else halves(report)

    reports = [part for report in street.reports() for part in parts(report)]
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, reports)
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_list_in_two_unnumbered_cpms_loses_no_object_and_frames_nobody(tmp_path, trigger):
    person = Box("pedestrian", (-95, 0))
    street = Street([replace(LIAR, name="honest", fields=ORANGE), *WITNESSES], [TRUCK, person, *PARKED])
    reports = [part for one in street.reports() for part in (halves(one) if trigger else [one])]
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, reports=reports))
    assert (statuses(log, person, 3), ("honest", "hidden") in log.flagged) == ({"unverified"}, False)


@pytest.mark.parametrize(
    "undescribed", [(), range(31), range(20, 31)], ids=["control", "new sensor", "sensor that comes back"]
)
def test_hearsay_of_an_undescribed_sensor_verifies_no_phantom(tmp_path, undescribed):
    def relays(second, seen):
        return [thing.told(sensor=1) for thing in seen] + [PERSON.told(sensor=2)] * (second >= 3.1)

    def containers(tick):
        sensors = [OWN] if tick in undescribed else [OWN, RELAYING]
        return {} if tick % 10 else {"sensor_information_container": sensors}

    honest = cars((14, 12), (12, -14), tells=relays, fields=ORANGE)
    street = Street([lying(adds=[PERSON]), *honest], PARKED, seconds=5)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    require("unverified" in statuses(log, PERSON, 3), "the phantom is in no scene")
    assert "verified" not in statuses(log, PERSON, 3)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_whose_sensor_has_recovered_is_flagged(tmp_path, trigger):
    def containers(tick):
        sensor = OWN | {"perception_region_confidence": 10 if trigger and 5 <= tick < 15 else 95}
        return {"sensor_information_container": [sensor]}

    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=10)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_far_object_of_a_newly_heard_sender_is_shown(tmp_path, trigger):
    truck = Box("truck", (120 if trigger else 90, 0), fields={"sensor": 1})
    radar = Car("radar", (-150, 0), fields=ORANGE | {"range": 290})
    street = Street([radar, Car("far", (-240, 0))], [truck], seconds=4)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street))
    require(trigger or log.between(2), "no whole scene came")
    assert None not in statuses(log, truck, 2)


LATECOMERS = [replace(car, sends=lambda second: second >= 2.5) for car in WITNESSES]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_has_turned_and_gives_a_perception_region_is_flagged(tmp_path, trigger):
    def containers(tick):
        heading = min(60 * tick, 900) if trigger else 900
        near = {"perception_region_confidence": 90, "perception_region_shape": {"circular": {"radius": 40}}}
        described = {"sensor_information_container": [sensor((heading - 600) % 3600, heading + 600)]}
        return {"originating_vehicle_container": {"orientation_angle": {"value": heading}},
                "perception_region_container": [near]} | ({} if tick % 10 else described)

    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE | {"fov": 120}))
    street = Street([liar, *LATECOMERS], [TRUCK, *PARKED], seconds=10)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_an_sdsm_sender_that_waits_in_a_left_turn_is_not_flagged(tmp_path, trigger):
    radius, angle = 5, math.radians(28)

    def short_of_its_place(second):
        """It comes from the west at 8 m/s, turns at 3 m/s, and stops at 2 s."""
        left = 3 * max(2 - second, 0) + 5 * max(0.8 - second, 0)
        turned = max(angle - left / radius, 0)
        return (radius * (math.sin(turned) - math.sin(angle)) - max(left - radius * angle, 0),
                radius * (math.cos(angle) - math.cos(turned)))

    def arriving(second, report):
        east, north = short_of_its_place(second)
        at = street.ground.under(east - 20, north)
        objects = [one | {"east": one["east"] - east, "north": one["north"] - north}
                   for one in report["objects"]]
        return report | {"lat": at.lat, "lon": at.lon, "objects": objects} if "fov" in report else report

    fields = {"format": "sdsm" if trigger else "cpm-cdd241", "fov": 60}
    honest = Car("honest", (-20, 0), fields=fields, facing=(math.cos(angle), math.sin(angle)))
    things = [Box("truck", (0, -5)), Box("car", (5, 30)), *PARKED]
    street = Street([honest, *LATECOMERS], things, seconds=9, edit=arriving)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street)
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_whose_heading_comes_from_its_movement_is_flagged(tmp_path, trigger):
    def arriving(second, report):
        left = 8 * max(2 - second, 0)
        at = street.ground.under(-20 - left, 0)
        objects = [one | {"east": one["east"] + left} for one in report["objects"]]
        return report | {"lat": at.lat, "lon": at.lon, "objects": objects} if "format" in report else report

    def containers(_):
        return {"originating_vehicle_container": {"orientation_angle": {"value": 3601 if trigger else 900}},
                "sensor_information_container": [sensor(300, 1500)]}

    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE))
    street = Street([liar, *LATECOMERS], [TRUCK, *PARKED], seconds=10, edit=arriving)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged >= CAUGHT

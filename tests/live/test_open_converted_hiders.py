"""Hiders that the reading of their standard messages frees. `convert` reads them as a gateway does."""

import json
import math
from dataclasses import replace

from open_bug import require, with_control
from rig import harborline
from square import BYSTANDERS, LIAR, PARKED, TRUCK, WITNESSES, lying
from street import Box, Shaped, Street
from test_open_gateway_lists import CAUGHT, LATECOMERS, OWN
from test_translation import ITS_EPOCH, orange_object


def as_lines(records):
    return "".join(json.dumps(one) + "\n" for one in records)


def convert(folder, source, records, form="orange", **outfit):
    senders = folder / "senders.csv"
    cells = {"name": "liar", "ids": 0, "format": form, "thinned": "false"} | outfit
    senders.write_text(f"{','.join(cells)}\n{','.join(map(str, cells.values()))}\n")
    said = harborline("convert", "--senders", senders, source, "-", "--out", "-", stdin=as_lines(records))
    require("Refused 0" in said.stderr, said.stderr)
    return [json.loads(line) for line in said.stdout.splitlines()]


def through_sdsms(folder, reports, **outfit):
    capture = convert(folder, "--reports", reports, form="sdsm", **outfit)
    return convert(folder, "--messages", capture, form="sdsm", **outfit)


def through_cpms(folder, reports, containers, **outfit):
    """A report may have `containers` of its own besides."""

    def captured(report):
        place = {"latitude": round(1e7 * report["lat"]), "longitude": round(1e7 * report["lon"])}
        head = {"reference_time": round(1000 * (report["t"] - ITS_EPOCH)), "reference_position": place}
        body = {"station_id": 0, "management_container": head,
                "perceived_object_container": list(map(orange_object, report["objects"]))} | containers
        message = {"message_type": "cpm", "version": "2.1.1", "message": body | report.get("containers", {})}
        return {"arrives": report["t"], "hex": json.dumps(message).encode().hex()}

    return convert(folder, "--messages", map(captured, reports), **outfit)


def flagged_in(folder, street, carry):
    """The liar's reports go through `carry`."""
    reports = street.reports()
    carried = carry([one for one in reports if one["vehicle"] == "liar"])
    rest = [one for one in reports if one["vehicle"] != "liar"]
    log = street.replay(folder, sorted(carried + rest, key=lambda one: one["t"]))
    require(log.trusts("liar"), "the liar was not judged")
    require(log.flagged <= CAUGHT, f"flagged: {log.flagged}")
    return log.flagged


@with_control("VF7: an unsure sensor explains all that is listed on its shape, and answers for none of it")
def test_a_hider_whose_only_sensor_is_unsure_is_flagged(tmp_path, trigger):
    sensor = OWN | {"perception_region_shape": {"circular": {"radius": 800}},
                    "perception_region_confidence": 40 if trigger else 90}
    containers = {"originating_vehicle_container": {"orientation_angle": {"value": 900}},
                  "sensor_information_container": [sensor]}
    street = Street([lying(lacks=[TRUCK]), *WITNESSES], [TRUCK, *PARKED, *BYSTANDERS], seconds=11)
    assert flagged_in(tmp_path, street, lambda reports: through_cpms(tmp_path, reports, containers)) == CAUGHT


@with_control("GA23: an area does not say where its sensor stands, unless it adjoins the reference position")
def test_a_roadside_hider_is_flagged_wherever_its_area_begins(tmp_path, trigger):
    """The unit stands 20 m west of the truck. Its area begins 10 m east of it, or just behind it."""
    begins_m = 10 if trigger else -2
    corners = [{"x_coordinate": 100 * east, "y_coordinate": 100 * north}
               for east, north in [(begins_m, -45), (65, -45), (65, 45), (begins_m, 45)]]
    sensor = OWN | {"perception_region_shape": {"polygonal": {"polygon": corners}}}
    containers = {"originating_rsu_container": [], "sensor_information_container": [sensor]}

    def tells(second, seen):
        return [one for one in lying(lacks=[TRUCK]).tells(second, seen) if one.place[0] > begins_m - 20]

    def carry(reports):
        return through_cpms(tmp_path, reports, containers, station="roadside", height=5)

    unit = Shaped("liar", LIAR.place, tells=tells, box=Box("unknown", LIAR.place))
    street = Street([unit, *WITNESSES], [TRUCK, *PARKED, *BYSTANDERS], seconds=11)
    assert flagged_in(tmp_path, street, carry) == CAUGHT


@with_control("VC7: a heading that comes from places lags in a turn, so the field of view is narrowed")
def test_an_sdsm_hider_that_waits_in_a_turn_is_flagged(tmp_path, trigger):
    """It stops at 2 s, facing the truck. It has come straight, or has turned left on its last metres."""
    radius, angle = 5, math.radians(28 if trigger else 0)

    def arriving(second, report):
        left = 3 * max(2 - second, 0) + 5 * max(0.8 - second, 0)
        turned, straight = min(left / radius, angle), max(left - radius * angle, 0)
        east = -radius * math.sin(turned) - straight * math.cos(angle)
        north = radius * (1 - math.cos(turned)) + straight * math.sin(angle)
        at = street.ground.under(east - 20, north)
        objects = [one | {"east": one["east"] - east, "north": one["north"] - north}
                   for one in report["objects"]]
        return report | {"lat": at.lat, "lon": at.lon, "objects": objects} if "fov" in report else report

    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields={"fov": 60}))
    street = Street([liar, *LATECOMERS], [TRUCK, *PARKED], seconds=11, edit=arriving)
    assert flagged_in(tmp_path, street, lambda reports: through_sdsms(tmp_path, reports, fov=60)) == CAUGHT

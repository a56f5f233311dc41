"""Senders of only their position beside other senders, and ground that is called clear though it is not."""

import json
import math
from dataclasses import replace

import pytest
from open_bug import require, with_control
from rig import harborline
from sketch import Sketch, Thing, Vehicle
from street import Box, Street, accused, cars
from test_ground import counts

BUS = {"class": "bus", "length": 12, "width": 2.5, "range": 0}
PHONE = {"class": "pedestrian", "sigma": 3, "range": 0}
CORNERS = ((-14, 16), (14, 14), (16, -3), (-2, -16))
SCENERY = [Box("pedestrian", (10, -14)), Box("pedestrian", (-20, -3)), Box("car", (25, 20))]


def converted(folder, sender, given, wanted, lines):
    """`sender` is a row of the senders' file: a name, a format and perhaps a length and a width."""
    path = folder / "senders.csv"
    path.write_text("ids,thinned,name,format,length,width\n1,false," + ",".join((*sender, "", "")[:4]) + "\n")
    text = "".join(json.dumps(line) + "\n" for line in lines)
    result = harborline("convert", "--senders", path, given, "-", "--out", "-", stdin=text)
    return [one for one in map(json.loads, result.stdout.splitlines()) if wanted in one]


def messages(folder, vehicle, form, seconds):
    reports = Sketch([vehicle], seconds=seconds).reports()
    return converted(folder, (vehicle.name, form), "--reports", "hex", reports)


def over_the_air(folder, vehicle, form, seconds, size=()):
    """Its reports, as a gateway makes them of its messages."""
    sent = messages(folder, vehicle, form, seconds)
    return converted(folder, (vehicle.name, form, *size), "--messages", "t", sent)


def in_order(*recordings):
    return sorted((one for recording in recordings for one in recording), key=lambda one: one["t"])


def without_senders(*places):
    """A `tells` that leaves out connected vehicles, as ETSI allows."""
    return lambda _, seen: [thing for thing in seen if thing.place not in places]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_sender_whose_lists_are_lost_is_still_reported_by_its_cams(tmp_path, trigger):
    crowd = [Thing("pedestrian", (2 * (n % 15) - 15, 5 + 2 * (n // 15))) for n in range(210)]
    bus = Vehicle("bus", (0, 0), fields=BUS | {"range": 80}, tells=lambda _, seen: crowd)
    parts = messages(tmp_path, bus, "cpm-cdd241", 3)
    require(len(parts) == 60, "its lists are not in two parts")
    heard = messages(tmp_path, bus, "cam", 3) + (parts[::2] if trigger else [])
    heard.sort(key=lambda one: one["arrives"])
    assert len(converted(tmp_path, ("bus", "cpm-cdd241"), "--messages", "t", heard)) >= 15


@with_control("GP2: a phone that was on the air first takes the place of the bus that it is in")
def test_a_bus_is_shown_though_its_drivers_phone_was_on_the_air_before_it(tmp_path, trigger):
    bus = Vehicle("bus", (-40, 0), (8, 0), BUS, sends=lambda second: second >= 1)
    phone = Vehicle("phone", (-39.6, 0.4), (8, 0), PHONE, sends=lambda second: trigger or second >= 2)
    reports = in_order(over_the_air(tmp_path, bus, "cam", 8), over_the_air(tmp_path, phone, "vam", 8))
    scenes = Sketch([]).replay(tmp_path, reports).between(3, 7.9)
    require(scenes and not any(scene.get("truncated") for scene in scenes), "scenes are marked")
    assert all("bus" in {one["class"] for one in scene["objects"]} for scene in scenes)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_the_ground_behind_an_unbound_bus_is_not_clear(tmp_path, trigger):
    bus, person = Box("bus", (0, 4)), Box("pedestrian", (0, 9))
    unlisted = [bus.place] if trigger else []
    pair = cars((-4, -10), (4, -10), facing=(0, 1), fields={"fov": 120}, tells=without_senders(*unlisted))
    street = Street(pair, [bus, person], seconds=4)
    cams = over_the_air(tmp_path, Vehicle("bus", bus.place, fields=BUS), "cam", 4)
    reports = in_order(street.reports(), [one | {"unbound": True} for one in cams])
    log = street.replay(tmp_path, reports, ["--ground"])
    require(log.always_shows(bus, 2, 1), "the bus is not shown")
    require(log.verdicts(person, 2) == {None}, "somebody sees her")
    assert max(counts(log, person.place)) < 2


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_no_ground_is_clear_under_a_standing_bus_that_is_listed_with_no_heading(tmp_path, trigger):
    bus = Box("bus", (0, 8), heading=0)
    witnesses = cars((-16, 2), (-18, 14), (16, 2), (17, 15))
    street = Street(witnesses, [bus.told(heading=None) if trigger else bus], seconds=4)
    log = street.replay(tmp_path, options=["--ground"])
    require(log.always_shows(bus, 2, 1) and min(counts(log, (-9, 3))) >= 2, "it shows no bus or no ground")
    assert max(counts(log, (0, 3)) | counts(log, (0, 13))) < 2


@with_control("GP5: a phone in a vehicle is charged with giving that vehicle a false size")
def test_a_passengers_phone_is_not_accused(tmp_path, trigger):
    bus = Box("bus", (0, 0))
    phone = Vehicle("phone", (0.4, 0.4), fields=PHONE)
    street = Street(cars(*CORNERS), [*SCENERY, bus], seconds=12)
    sent = over_the_air(tmp_path, phone, "psm", 12, ("0.6", "0.6") if trigger else ())
    log = street.replay(tmp_path, in_order(street.reports(), sent))
    require(log.trusts("phone"), "the phone is not judged")
    assert not accused(log)


@with_control("GP6: lists that leave out all connected vehicles wear down a CAM sender's trust")
def test_a_bus_keeps_its_weight_among_lists_that_leave_out_connected_vehicles(tmp_path, trigger):
    bus = Box("bus", (0, 0))
    witnesses = cars(*CORNERS)
    if trigger:
        witnesses = [replace(one, tells=without_senders(*CORNERS, bus.place)) for one in witnesses]
    street = Street(witnesses, [*SCENERY, bus], seconds=75)
    cams = over_the_air(tmp_path, Vehicle("bus", bus.place, fields=BUS), "cam", 75)
    require(math.dist(street.ground.place(cams[-1]), bus.place) < 0.1, "its CAMs misplace it")
    assert not accused(street.replay(tmp_path, in_order(street.reports(), cams)))

"""A gateway's declared ground, and what it does with messages that it can't pass on."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import pytest
from carried_street import PORT, carried, play
from exchange import page
from open_bug import require
from rig import ROOT, harborline
from square import PERSON
from standard_fleet import bind, town
from street import Box, Car, Street, accused, cars, statuses
from test_open_harm_to_the_honest import parked
from test_translation import ITS_EPOCH, orange_object, sensor


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_gateway_survives_messages_that_come_before_their_certificates(tmp_path, trigger):
    with (town(tmp_path, "--duration", 3) as (cluster, _), socket.socket(type=socket.SOCK_DGRAM) as air,
          ThreadPoolExecutor() as pool):
        bind(cluster)
        air.bind(("127.0.0.1", PORT + 1))
        air.settimeout(0.1)
        fleet = pool.submit(cluster.run, "fleet", "--scenario", ROOT / "scenarios" / "town.toml",
                            "--duration", 3, "--kit", tmp_path / "kit", f"--udp=127.0.0.1:{PORT + trigger}",
                            "--out", tmp_path / "log", check=False)
        heard = 0
        while not fleet.done():
            with suppress(TimeoutError):
                message, heard = air.recv(65536), heard + 1
                if heard % 10:
                    air.sendto(message, ("127.0.0.1", PORT))
        require(heard or not trigger, fleet.result().stderr)
        assert page(PORT).get("answered")


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_stranger_with_no_room_leaves_a_mark_if_its_list_is_in_segments(tmp_path, trigger):
    crowd = [Box("pedestrian", (-60 + 3 * (n % 15), -30 - 3 * (n // 15))) for n in range(190 + 20 * trigger)]
    late = Car("late", (-20, 0), sends=lambda second: second > 1, tells=lambda second, seen: seen + crowd)
    street = Street([Car("first", (150, 9)), late, Car("enrolled", (200, 0))], [PERSON], seconds=4)
    with carried(tmp_path, street, unbound=("first", "late")) as exchange:
        log = play(exchange, street, top="unbound_senders = 1")
    assert statuses(log, PERSON, 2) <= {"unverified"}


def orange_message(report, sensors, station):
    objects = list(map(orange_object, report["objects"]))
    for told, one in zip(objects, report["objects"]):
        told["classification"][0]["object_class"] = {"vehicle": 8 if one["class"] == "truck" else 5}
    place = {"latitude": round(1e7 * report["lat"]), "longitude": round(1e7 * report["lon"])}
    date = round(1000 * (report["t"] - ITS_EPOCH))
    body = {"station_id": 0, "management_container": {"reference_time": date, "reference_position": place},
            "sensor_information_container": sensors, "perceived_object_container": objects}
    if station == "vehicle":
        body["originating_vehicle_container"] = {"orientation_angle": {"value": 900}}
    return json.dumps({"message_type": "cpm", "version": "2.1.1", "message": body}).encode()


def replay_declaring(folder, street, sensors, station):
    """The vehicle named `honest` sends Orange's JSON."""
    reports, senders = street.reports(), folder / "senders.csv"
    size = "4.5,1.8,1.5" if station == "vehicle" else ",,5"
    senders.write_text("name,format,ids,station,thinned,length,width,height\n"
                       f"honest,orange,0,{station},false,{size}\n")
    capture = "".join(json.dumps({"arrives": one["t"], "hex": orange_message(one, sensors, station).hex()})
                      + "\n" for one in reports if one["vehicle"] == "honest")
    own = harborline("convert", "--senders", senders, "--messages", "-", "--out", "-", stdin=capture).stdout
    reports = [*map(json.loads, own.splitlines()), *(one for one in reports if one["vehicle"] != "honest")]
    return street.replay(folder, sorted(reports, key=lambda one: one["t"]))


def shows(eye, thing, things):
    return not all(any(other.blocks(eye, spot, 0) for other in things if other is not thing)
                   for spot in thing.spots(0))


def point(east, north):
    return {"x_coordinate": round(100 * east), "y_coordinate": round(100 * north)}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_roadside_unit_is_not_flagged_for_what_is_hidden_from_its_far_pole(tmp_path, trigger):
    pole, reference = 27, -22 if trigger else 27

    class Camera(Car):
        def in_sight(self, second, things):
            return [one for one in things if one.place[1] > -12 and shows((0, pole, 5), one, things)]

    def edit(_, report):
        if report["vehicle"] != "honest":
            return report
        at = street.ground.under(0, reference)
        objects = [one | {"north": one["north"] + pole - reference} for one in report["objects"]]
        return report | {"lat": at.lat, "lon": at.lon, "objects": objects}

    witnesses = cars((-16, -8), (17, -9), (-9, -17), (10, -16),
                     tells=lambda _, seen: [one for one in seen if one.place != (0, pole)])
    things = [Box("truck", (0, 0), size=(7, 2.3, 2.8)), Box("truck", (0, 12), size=(16.5, 2.5, 4)),
              *parked((-21, 12), (21, 12), (-19, 20), (19, 20))]
    street = Street([Camera("honest", (0, pole)), *witnesses], things, edit=edit)
    corners = [point(east, north - reference) for east, north in [(-25, -12), (25, -12), (25, 25), (-25, 25)]]
    area = {"sensor_id": 1, "sensor_type": 2, "perception_region_shape": {"polygonal": {"polygon": corners}}}
    assert not accused(replay_declaring(tmp_path, street, [area], "roadside"))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_car_is_not_flagged_for_what_is_hidden_from_its_rear_bumper(tmp_path, trigger):
    rear = -2.2 * trigger

    class TwoSensors(Car):
        def in_sight(self, second, things):
            return [one for one in things for east in [rear * (one.place[0] < 0)]
                    if abs(one.place[1]) < 1.73 * abs(one.place[0] - east)
                    and shows((east, 0, 1.6), one, things)]

    sensors = [sensor(300, 1500), sensor(2100, 3300)]
    sensors[1]["perception_region_shape"]["radial"]["shape_reference_point"] = point(rear, 0)
    truck = Box("truck", (-9, 0))
    things = [truck, replace(truck, place=(-20, 8)),
              *parked((35, 8), (36, -12), (28, 25), (-25, -30), (-27, 36))]
    street = Street([TwoSensors("honest", (0, 0)), *cars((-30, 20), (-12, 26), (-40, 10), (-21, 28))], things)
    assert not accused(replay_declaring(tmp_path, street, sensors, "vehicle"))

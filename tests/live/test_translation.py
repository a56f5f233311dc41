"""Turning standard messages into reports, and back."""

import json
import math
import socket

import pytest
from carried_street import PORT, carried, play
from rig import harborline
from sketch import START, Ground
from square import PARKED, PERSON
from street import Box, Car, Street, cars, statuses

ITS_EPOCH = 1072915200 - 5


def orange_object(one):
    """Whatever is called a pedestrian and is over a metre wide is a group of seven."""
    people = {"group": {"cluster_cardinality_size": 7}} if one["width"] > 1 else {"vru": {"pedestrian": 1}}
    return {"measurement_delta_time": 0,
            "position": {"x_coordinate": {"value": round(100 * one["east"])},
                         "y_coordinate": {"value": round(100 * one["north"])}},
            "velocity": {"cartesian_velocity": {"x_velocity": {"value": 0}, "y_velocity": {"value": 0}}},
            "object_dimension_x": {"value": round(10 * one["length"])},
            "object_dimension_y": {"value": round(10 * one["width"])},
            "classification": [{"object_class": people if one["class"] == "pedestrian" else {"vehicle": 5},
                                "confidence": 90}]}


def orange_events(exchange, street, lead_s=lambda second: 0, sensors=None):
    air = exchange.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    stations = [car.name for car in street.vehicles]

    def send(report, at):
        place = {"latitude": round(1e7 * report["lat"]), "longitude": round(1e7 * report["lon"])}
        date = round(1000 * (at + lead_s(report["t"] - START) - ITS_EPOCH))
        body = {"station_id": stations.index(report["vehicle"]),
                "management_container": {"reference_time": date, "reference_position": place},
                "originating_vehicle_container": {"orientation_angle": {"value": 900}},
                "sensor_information_container": sensors,
                "perceived_object_container": list(map(orange_object, report["objects"]))}
        message = {"message_type": "cpm", "version": "2.1.1", "message": body}
        air.sendto(json.dumps(message).encode(), ("127.0.0.1", PORT))

    return [(one["t"] - START, lambda at, one=one: send(one, at))
            for one in street.reports() if "format" in one]


def others(street):
    return [one for one in street.reports() if "format" not in one]


@pytest.mark.parametrize("trigger", [False, True])
def test_senders_that_list_a_group_refute_none_of_its_members(tmp_path, trigger):
    places = [(0, 0), (-5, 5), (-5, -5), (5, 5), (5, -5), (0, 5), (0, -5)]
    people = [Box("pedestrian", place) for place in places]
    group = Box("pedestrian", (0, 0), size=(11, 11, 1.7))

    def tells(_, seen):
        return [thing for thing in seen if thing not in people] + ([group] if trigger else people)

    grouping = cars((-22, 8), (-24, -7), tells=tells, fields={"format": "orange"})
    street = Street([*grouping, Car("honest", (20, 3))], people + PARKED, seconds=8)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), orange_events(exchange, street))
    assert (any("refuted" in statuses(log, one, 3) for one in people), log.flagged) == (False, set())


@pytest.mark.parametrize("trigger", [False, True])
def test_one_misdated_message_costs_no_others(tmp_path, trigger):
    street = Street([Car("honest", (-20, 0), fields={"format": "orange"}), Car("far", (200, 0))], [PERSON], 7)
    with carried(tmp_path, street) as exchange:
        events = orange_events(exchange, street, lambda second: 18 * (trigger and round(second, 1) == 2))
        assert statuses(play(exchange, street, others(street), events), PERSON, 4) == {"unverified"}


def round_trip(folder, reports):
    """The last report of a truck of 18 m, once it has become a CPM and a report again."""
    (folder / "senders.csv").write_text("name,format,ids,length\ntruck,cpm-cdd241,1,18\n")
    text = "".join(json.dumps({"vehicle": "truck"} | one) + "\n" for one in reports)
    for given in ("--reports", "--messages"):
        done = harborline("convert", "--senders", folder / "senders.csv", given, "-", "--out", "-",
                          stdin=text, check=False)
        text = done.stdout or pytest.fail(done.stderr)
    return json.loads(text.splitlines()[-1])


@pytest.mark.parametrize("trigger", [False, True])
def test_a_cpm_with_no_heading_is_moved_from_its_senders_front_to_its_centre(tmp_path, trigger):
    ground = Ground(53.54, 9.97)
    # With no heading, `convert` writes the place as it is given, which must then be the front.
    places = [ground.under(0, tick + 9 * trigger) for tick in range(21)]
    reports = [{"t": START + tick / 10, "lat": at.lat, "lon": at.lon, "heading": 3601 * trigger, "speed": 10,
                "length": 18} for tick, at in enumerate(places)]
    assert math.dist(ground.place(round_trip(tmp_path, reports)), (0, 20)) < 0.5


@pytest.mark.parametrize("trigger", [False, True])
def test_a_recording_with_no_length_keeps_its_places_through_convert(tmp_path, trigger):
    ground = Ground(53.54, 9.97)
    report = {"t": START, "lat": ground.lat, "lon": ground.lon, "heading": 0, "speed": 0,
              "length": None if trigger else 18}
    assert math.hypot(*ground.place(round_trip(tmp_path, [report]))) < 0.1


def sensor(start, end):
    angles = {"stationary_horizontal_opening_angle_start": start,
              "stationary_horizontal_opening_angle_end": end}
    return {"sensor_id": start // 100, "sensor_type": 2,
            "perception_region_shape": {"radial": {"range": 600} | angles}}


FRONT_AND_REAR = [sensor(300, 1500), sensor(2100, 3300)]


def test_a_sender_with_front_and_rear_sensors_does_not_answer_for_its_side(tmp_path):
    def covered(_, seen):
        return [one for one in seen if abs(one.place[1] + 20) < 1.5 * abs(one.place[0])]

    honest = Car("honest", (0, -20), tells=covered, fields={"format": "orange"})
    bystanders = [Box("car", (east, north)) for east in (-24, 24) for north in (-32, 10)]
    truck = Box("truck", (0, 0))
    street = Street([honest, *cars((-16, -3), (-7, 16), (9, 17), (17, -2))], [truck, *bystanders], seconds=8)
    with carried(tmp_path, street) as exchange:
        events = orange_events(exchange, street, sensors=FRONT_AND_REAR)
        log = play(exchange, street, others(street), events)
    assert ("verified" in statuses(log, truck, 3), log.flagged) == (True, set())

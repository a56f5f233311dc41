"""How a gateway reads shapes and long lists."""

import json
import socket

import pytest
from carried_street import PORT, carried, play
from exchange import page
from open_bug import require
from sketch import START
from square import TRUCK
from street import Box, Car, Street, cars, statuses
from test_open_gateway_lists import ORANGE
from test_translation import ITS_EPOCH, orange_object, others

# CPMs of the dictionary 2.1.1 from a car that faces east, and lists the two cars that it sees. Its camera
# covers 120 degrees ahead: a `radial` from 30 to 150 by WGS84, or `radialShapes` from 300 to 60.
RADIAL = ("020e00000000000000000002ac7381db89d90398248248006ddd0fa003038412209004023404b0258bb90421"
          "010090010000400206ef03a817700e805b28008000600104a381d4190007402d90")
RADIALS = ("020e00000000000000000002ac7381db89d90398248248006ddd0fa00303841220e00402350060b60b00258b"
           "b825880421010090010000400206ef03a817700e805b28008000600104a381d4190007402d90")
BITS_TO_END_OF_TIME = 94


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_sender_of_radial_shapes_is_not_flagged_for_a_truck_outside_them(tmp_path, trigger):
    blank = bytes.fromhex(RADIALS if trigger else RADIAL)
    honest = Car("honest", (0, -20), fields={"format": "cpm-cdd211"})
    street = Street([honest, *cars((20, -5), (26, 12), (-19, -6), (-4, 22))], [TRUCK], seconds=7)
    with carried(tmp_path, street) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        def send(at):
            date = round(1000 * (at - ITS_EPOCH)) << (8 * len(blank) - BITS_TO_END_OF_TIME)
            air.sendto((int.from_bytes(blank, "big") | date).to_bytes(len(blank), "big"), ("127.0.0.1", PORT))

        log = play(exchange, street, others(street), [(tick / 10, send) for tick in range(70)])
        require(page(PORT)["bound_senders"] == 5, "a sender was not heard")
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_list_in_nine_sdsms_leaves_its_objects_or_a_mark(tmp_path, trigger):
    people = [Box("pedestrian", (8 * place - 60, 20)) for place in range(9 if trigger else 8)]
    street = Street([Car("honest", (-20, 0), fields={"format": "sdsm"})], people, seconds=4)
    reports = [report | {"objects": [one]} for report in street.reports() for one in report["objects"]]
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, reports)
    assert statuses(log, people[-1], 2) != {None}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_strangers_long_list_in_segments_leaves_its_objects_or_a_mark(tmp_path, trigger):
    people = [Box("pedestrian", (5 * (place % 20) - 70, 5 * (place // 20) - 30))
              for place in range(240 if trigger else 120)]
    stranger = Car("stranger", (-22, 2), fields=ORANGE, sends=lambda second: round(10 * second) % 5 == 0)
    stranger.in_sight = lambda second, things: things
    street = Street([stranger, Car("far", (200, 0))], people, seconds=4)
    with carried(tmp_path, street, ["stranger"]) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        def send(report, at):
            place = {"latitude": round(1e7 * report["lat"]), "longitude": round(1e7 * report["lon"])}
            for number in range(8):
                head = {"reference_time": round(1000 * (at - ITS_EPOCH)), "reference_position": place,
                        "segmentation_info": {"total_msg_no": 8, "this_msg_no": number + 1}}
                body = {"station_id": 0, "management_container": head,
                        "perceived_object_container": list(map(orange_object, report["objects"][number::8]))}
                text = json.dumps({"message_type": "cpm", "version": "2.1.1", "message": body}, indent=2)
                air.sendto(text.encode(), ("127.0.0.1", PORT))

        events = [(one["t"] - START, lambda at, one=one: send(one, at))
                  for one in street.reports() if "format" in one]
        log = play(exchange, street, others(street), events)
    assert statuses(log, people[0], 2) != {None}

"""What a gateway excuses, for an object that is very long or has no details."""

import socket
from dataclasses import replace

import pytest
from carried_street import PORT, carried, play
from open_bug import with_control
from sketch import START
from square import PARKED, TRUCK, WITNESSES, lying
from street import Box, Street
from test_open_gateway_lists import CAUGHT
from test_open_gateway_senders import SDSM, bare_sdsm


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_lists_a_long_tram_far_away_is_flagged(tmp_path, trigger):
    tram = Box("bus", (-12, 240), heading=0, size=(30 if trigger else 24, 2.5, 3.3))
    street = Street([lying(lacks=[TRUCK], adds=[tram]), *WITNESSES], [TRUCK, *PARKED], 10)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street)
    assert log.flagged >= CAUGHT


@with_control("VF16: an SDSM's vehicle with no details has no class, so its inventor is not judged")
def test_the_inventor_of_a_vehicle_with_no_details_is_flagged(tmp_path, trigger):
    vehicles = [replace(car, fields=SDSM) for car in (lying(adds=[Box("car", (0, 0))]), *WITNESSES)]
    street = Street(vehicles, PARKED, seconds=10)
    stations = [car.name for car in vehicles]
    with carried(tmp_path, street) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        def send(report, at):
            message = bare_sdsm(stations.index(report["vehicle"]), at, report, has_details=not trigger)
            air.sendto(message, ("127.0.0.1", PORT))

        first, *rest = street.reports()
        events = [(one["t"] - START, lambda at, one=one: send(one, at)) for one in rest]
        log = play(exchange, street, [first], events)
    assert log.flagged >= {("liar", "phantom")}

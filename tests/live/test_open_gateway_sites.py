"""How gateways share their work."""

import json
import select
import socket
import time
from functools import partial

import pytest
from carried_street import PORT, carried, play
from exchange import Exchange, page
from network import WiredCluster
from open_bug import require
from rig import PROGRAM, eventually
from street import Car, Street
from test_translation import ITS_EPOCH, orange_object


def waiting_at(radio):
    count = 0
    while select.select([radio], [], [], 0)[0]:
        count += bool(radio.recv(2000))
    return count


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_each_of_two_machines_with_one_key_serves_its_own_radio(tmp_path, city, trigger):
    sites = {"n0": PORT + 1, "n1": PORT + 2 - trigger}
    with WiredCluster(tmp_path, city, nodes=3) as cluster, Exchange(cluster) as exchange:
        def radio_at(site):
            with cluster.beside(site):
                radio = exchange.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            radio.bind(("127.0.0.1", sites[site]))
            return radio

        exchange.add_key("city", "--no-senders")
        for site, port in sites.items():
            config = tmp_path / f"{site}.toml"
            config.write_text(f'key = "city.key"\nmetrics = "127.0.0.1:{PORT}"\n[[scenes]]\n'
                              f'udp = "127.0.0.1:{port}"\nformat = "cpm-cdd241"\nsegments = ["road-0"]')
            with cluster.beside(site):
                exchange.start("unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', site,
                               PROGRAM, "gateway", "--config", config)
                eventually(lambda: page(PORT).get("troubles") == [])
        radios = list(map(radio_at, sites))
        time.sleep(5)
        counts = list(map(waiting_at, radios))
    assert sum(counts) > 65, "each should have about 50"


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_braking_car_of_an_unbound_sender_is_shown_once(tmp_path, trigger):
    street = Street([Car("far", (200, 0))], seconds=5)
    place = {"latitude": round(1e7 * street.ground.lat), "longitude": round(1e7 * street.ground.lon)}

    def send(second, at):
        braked = min(max(second - 1, 0), 2)
        east = 14 * (min(second, 1) + braked) - 3.5 * braked**2
        car = orange_object({"class": "car", "east": east, "north": 0, "length": 4.5, "width": 1.8})
        car["velocity"]["cartesian_velocity"]["x_velocity"]["value"] = round(1400 - 700 * braked)
        head = {"reference_time": round(1000 * (at - ITS_EPOCH)), "reference_position": place}
        body = {"station_id": 99, "management_container": head, "perceived_object_container": [car]}
        message = json.dumps({"message_type": "cpm", "version": "2.1.1", "message": body})
        for port in range(PORT, PORT + 1 + trigger):
            air.sendto(message.encode(), ("127.0.0.1", port))

    with carried(tmp_path, street) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        exchange.gateway("city", PORT + 1)
        log = play(exchange, street, events=[(n / 10, partial(send, n / 10)) for n in range(50)])
    counts = [sum(street.ground.place(one)[0] < 100 for one in scene["objects"]) for scene in log.between(1)]
    require(1 in counts, "the car is in no scene")
    assert sum(count > 1 for count in counts) < 3

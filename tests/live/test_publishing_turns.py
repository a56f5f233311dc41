"""Of two gateways, the one that can do so publishes, and only that one."""

import asyncio
import json
import multiprocessing
import socket

import pytest
from exchange import BROKER, BROKER_PORT, Exchange
from far_links import carry
from rig import DIRECT, eventually
from test_gateway import PORT, message_now
from test_gateway_upkeep import has_trouble, write_senders

PORTS = (PORT, PORT + 1)


def counted(name):
    def at(port):
        with DIRECT.open(f"http://127.0.0.1:{port}/metrics") as lines:
            return next(json.loads(line.split()[1]) for line in lines
                        if line.startswith(f"harborline_gateway_{name}_total".encode()))

    return sum(map(at, PORTS))


@pytest.mark.parametrize("keys", [("city", "city"), ("city", "spare")])
def test_one_gateway_sends_to_a_roadside_unit_and_either_can(trio, tmp_path, keys):
    scenes = f'[[scenes]]\nudp = "127.0.0.1:{PORT + 2}"\nformat = "cpm-cdd241"\nsegments = ["road-0"]'
    with Exchange(trio) as exchange, socket.socket(type=socket.SOCK_DGRAM) as unit:
        for key in set(keys):
            exchange.add_key(key, "--no-senders")
        first, _ = (exchange.gateway(key, port, tables=scenes) for key, port in zip(keys, PORTS))
        got, published = counted("scenes"), counted("published_scenes")
        eventually(lambda: counted("scenes") > got + 60)
        assert 0 < counted("published_scenes") - published < 0.75 * (counted("scenes") - got)
        first.kill()
        first.wait()
        unit.bind(("127.0.0.1", PORT + 2))
        unit.settimeout(30)
        assert unit.recv(2000)


def test_a_vehicles_topic_passes_to_the_gateway_that_hears_it(trio, tmp_path):
    with Exchange(trio) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        exchange.broker()
        heard = exchange.subscribe("own/a")
        exchange.add_key("city", "--senders", write_senders(tmp_path, "a"))
        for port in PORTS:
            exchange.gateway("city", port, tables=f'[[scenes]]\nbroker="{BROKER}"\ntopic="own/{{vehicle}}"')

        def is_served():
            air.sendto(message_now(tmp_path, "sdsm", 0), ("127.0.0.1", PORTS[1]))
            return heard()

        assert eventually(is_served)


def relay_slowly(listener):
    async def connect(from_gateway, to_gateway):
        from_broker, to_broker = await asyncio.open_connection("127.0.0.1", BROKER_PORT)
        await asyncio.gather(carry(from_gateway, to_broker, 0.2), carry(from_broker, to_gateway, 0))

    async def serve():
        await (await asyncio.start_server(connect, sock=listener)).serve_forever()

    asyncio.run(serve())


def test_a_gateway_that_is_far_from_its_broker_says_so(trio):
    with Exchange(trio) as exchange, socket.create_server(("127.0.0.1", PORT + 2)) as listener:
        relay = multiprocessing.Process(target=relay_slowly, args=(listener,))
        relay.start()
        exchange.callback(relay.join)
        exchange.callback(relay.kill)
        exchange.broker()
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", PORT, tables=f'[[scenes]]\nbroker = "127.0.0.1:{PORT + 2}"', healthy=False)
        assert eventually(lambda: has_trouble("scenes are late"))

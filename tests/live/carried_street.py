"""A street whose vehicles send standard messages through one gateway, which publishes its scenes."""

import contextlib
import json
import socket
import time

import pytest
from exchange import BROKER, Exchange, page
from rig import BASE_PORT, Cluster, harborline
from sketch import START, Log

PORT = BASE_PORT + 50


def write_senders(path, street, unbound=()):
    """A vehicle's `fields` may give its `format`, `thinned` and `fov`."""
    rows = [f"{car.name},127.0.0.1,{station},4.5,1.8,1.5,{own['format']},{own['thinned']},{own['fov']}\n"
            for station, car in enumerate(street.vehicles) if car.name not in unbound
            for own in [{"format": "cpm-cdd241", "thinned": False, "fov": 360} | car.fields]]
    path.write_text("name,address,ids,length,width,height,format,thinned,fov\n" + "".join(rows))
    return path


@contextlib.contextmanager
def carried(folder, street, unbound=()):
    """Yields an exchange that has a broker and a gateway's key."""
    (folder / "city.geojson").write_text(json.dumps(street.city()))
    with Cluster(folder, folder / "city.geojson", nodes=1) as cluster, Exchange(cluster) as exchange:
        exchange.add_key("city", "--senders", write_senders(folder / "bound.csv", street, unbound),
                         "--independent")
        exchange.brokers = [exchange.broker()]
        yield exchange


def play(exchange, street, reports=None, events=(), tables=f'[[scenes]]\nbroker = "{BROKER}"', top=""):
    """The published scenes and the flags. An event is a second, and a function of that second's time."""
    exchange.gateway("city", PORT, top, tables)
    heard = exchange.subscribe("harborline/scenes/#")
    start = round(time.time() + 1.5, 3)
    lines = "".join(json.dumps(one | {"t": round(one["t"] - START + start, 3)}) + "\n"
                    for one in reports or street.reports())
    capture = harborline("convert", "--senders", write_senders(exchange.folder / "all.csv", street),
                         "--reports", "-", "--out", "-", stdin=lines).stdout
    with socket.socket(type=socket.SOCK_DGRAM) as air:
        def sending(message):
            return lambda _: air.sendto(bytes.fromhex(message), ("127.0.0.1", PORT))

        steps = [(one["arrives"], sending(one["hex"])) for one in map(json.loads, capture.splitlines())]
        steps += [(round(start + second, 3), act) for second, act in events]
        for at, act in sorted(steps, key=lambda step: step[0]):
            time.sleep(max(0, at - time.time()))
            act(at)
    if page(PORT)["answered"] == 0:
        pytest.fail("no report was answered")
    flags = json.loads(exchange.cluster.run("flags list", "--json").stdout)["flags"]
    scenes = [scene for scene in heard() if scene["t"] < start + street.seconds and not scene["truncated"]]
    records = scenes + [flag | {"type": "flag"} for flag in flags]
    return Log([one | {"t": one["t"] - start + START} for one in records], street.ground)

"""A street whose vehicles send standard messages through one gateway, which publishes its scenes."""

import contextlib
import json
import socket
import time

import pytest
import stalls
from exchange import BROKER, Exchange, page
from rig import BASE_PORT, Cluster, harborline
from sketch import START, Log

PORT = BASE_PORT + 50
# A gateway waits only so long for a list's next part. A sender that is held up may split a list.
PARTS_WAIT_S, HELD_UP_S = 0.03, 0.005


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


def converted(senders, reports):
    """A start that is still ahead, however long converting takes, and the messages dated from it."""
    for lead_s in (1.5, 5, 20):
        start = round(time.time() + lead_s, 3)
        lines = "".join(json.dumps(one | {"t": round(one["t"] - START + start, 3)}) + "\n" for one in reports)
        capture = harborline("convert", "--senders", senders, "--reports", "-", "--out", "-", stdin=lines)
        if time.time() < start - 0.1:
            return start, capture.stdout
    pytest.fail("converting took too long")


def run_on_time(steps):
    """Takes each step at its time of day. Returns the monotonic spans for which that was held up."""
    held_up = []
    for at, act in sorted(steps, key=lambda step: step[0]):
        rest_s = max(0, at - time.time())
        due = time.monotonic() + rest_s
        time.sleep(rest_s)
        act(at)
        if (done := time.monotonic()) > due + HELD_UP_S:
            held_up.append((due, done + PARTS_WAIT_S))
    return held_up


def play(exchange, street, reports=None, events=(), tables=f'[[scenes]]\nbroker = "{BROKER}"', top=""):
    """The published scenes and the flags. An event is a second, and a function of that second's time."""
    exchange.gateway("city", PORT, top, tables)
    heard = exchange.subscribe("harborline/scenes/#")
    start, capture = converted(write_senders(exchange.folder / "all.csv", street),
                               list(reports or street.reports()))
    with socket.socket(type=socket.SOCK_DGRAM) as air:
        def sending(message):
            return lambda _: air.sendto(bytes.fromhex(message), ("127.0.0.1", PORT))

        steps = [(one["arrives"], sending(one["hex"])) for one in map(json.loads, capture.splitlines())]
        steps += [(round(start + second, 3), act) for second, act in events]
        held_up = run_on_time(steps)
    if page(PORT)["answered"] == 0:
        pytest.fail("no report was answered")
    flags = json.loads(exchange.cluster.run("flags list", "--json").stdout)["flags"]
    scenes = [scene for scene in heard() if scene["t"] < start + street.seconds and not scene["truncated"]]
    records = scenes + [flag | {"type": "flag"} for flag in flags]
    unsent = stalls.of_recording(start - time.time() + time.monotonic(), street.seconds, 0, held_up)
    return Log([one | {"t": one["t"] - start + START} for one in records], street.ground, unsent)

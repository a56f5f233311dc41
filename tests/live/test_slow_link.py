"""A link between two leaders that is slow, and works. See journal/bugs/YC3-*.md."""

import queue
import socket
import threading
import time
from contextlib import ExitStack, suppress

import pytest
from lateness import give_up
from network import VEHICLES, WiredCluster, shell
from rig import read_log
from sketch import Log, Sketch, Thing, lying, ring
from trial import end


def street(folder):
    """From 3 s v0 invents a pedestrian, 100 m short of the boundary. Nobody is beyond it."""
    first, *witnesses = ring(5, centre=(150, 0))
    liar = lying(first, adds=Thing("pedestrian", (150, 0)), when=lambda at: at >= 3)
    sketch = Sketch([liar, *witnesses], seconds=9)
    sketch.write_with_a_region_for_each_road(folder)
    return sketch


def caught(cluster, folder, sketch):
    process = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl").process
    process.communicate()
    return set(Log(read_log(folder / "log.jsonl")["scene"], sketch.ground).caught())


def in_background(work, *arguments):
    def quietly():
        with suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def carry(source, sink, delay_s):
    on_the_way = queue.Queue()

    def deliver():
        with sink:
            for due, data in iter(on_the_way.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    in_background(deliver)
    try:
        while data := source.recv(65536):
            on_the_way.put((time.monotonic() + delay_s, data))
    finally:
        on_the_way.put(None)


def delay_calls(cluster, closer, caller, called, delay_s):
    """Sends the one's new connections to the other through a relay."""
    host, port = cluster.node(called)["address"].split(":")
    relay = closer.enter_context(socket.create_server((cluster._addresses[VEHICLES], 0)))

    def serve():
        while True:
            near, far = relay.accept()[0], socket.socket()
            if far.connect_ex((host, int(port))):
                near.close(), far.close()
                continue
            in_background(carry, near, far, delay_s)
            in_background(carry, far, near, delay_s)

    in_background(serve)
    address = "{}:{}".format(*relay.getsockname())
    with cluster.beside(caller):
        shell("nft 'add table ip far; add chain ip far out { type nat hook output priority 0; };"
              f"add rule ip far out ip daddr {host} tcp dport {port} dnat to {address}'")


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_liar_is_caught_though_the_link_to_the_next_leader_is_slow(tmp_path, trigger):
    sketch = street(tmp_path)
    with WiredCluster(tmp_path, tmp_path / "city.geojson", nodes=5) as cluster, ExitStack() as closer:
        leaders = [cluster.segment(name)["leader"] for name in ("main", "next")]
        for caller, called in (leaders, leaders[::-1]):
            delay_calls(cluster, closer, caller, called, 0.11 if trigger else 0.002)
        end(cluster, leaders[1])
        time.sleep(0.2)
        cluster.start_missing()
        cluster.settle()
        deadline = time.monotonic() + 40
        while leaders != [cluster.segment(name)["leader"] for name in ("main", "next")]:
            if time.monotonic() > deadline:
                give_up("a leader has moved away from the link")
            time.sleep(0.2)
        assert caught(cluster, tmp_path, sketch) == {"v0"}

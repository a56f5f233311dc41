"""A line that holds every frame back. It needs no `netem`, which some kernels lack."""

import multiprocessing
import queue
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from .site import shell

EVERY_PROTOCOL, SOL_PACKET = 3, 263
PACKET_VNET_HDR = 15  # Frames keep the checksums and segmenting that the kernel has put off.


def _tap(device: str) -> socket.socket:
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    tap.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
    tap.bind((device, EVERY_PROTOCOL))
    return tap


def _carry(source: socket.socket, sink: socket.socket, delay_s: float) -> None:
    held: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def take() -> None:
        while True:
            frame, (_, _, way, *_) = source.recvfrom(1 << 17)
            if way != socket.PACKET_OUTGOING:
                held.put((time.monotonic() + delay_s, frame))

    threading.Thread(target=take).start()
    while True:
        due, frame = held.get()
        time.sleep(max(0, due - time.monotonic()))
        with suppress(OSError):
            sink.send(frame)


@contextmanager
def slowed(node: str, out_s: float, in_s: float) -> Iterator[None]:
    shell("ip link add name detour type veth peer name spur; ip link set detour master switch up;"
          "ip link set spur up")
    with _tap(node) as near, _tap("spur") as far:
        ways = [multiprocessing.Process(target=_carry, args=way)
                for way in ((near, far, out_s), (far, near, in_s))]
        shell(f"ip link set {node} nomaster")
        for way in ways:
            way.start()
        yield
        shell(f"ip link set detour nomaster; ip link set {node} master switch")
        for way in ways:
            way.kill()
            way.join()
    shell("ip link del detour")

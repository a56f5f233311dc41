"""What a node and its supervisor tell each other."""

import ctypes
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rig import DIRECT, PROGRAM, eventually
from supervised import STAYS_DOWN, UNIT, Supervised

PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 0x4206, 0x4207, 0x40000000


@pytest.fixture
def cluster(tmp_path, city):
    with Supervised(tmp_path, city, nodes=4) as running:
        yield running


def hang_a_lane(pid):
    """Stops that one thread, as a debugger does, until the process ends."""
    threads = Path(f"/proc/{pid}/task").iterdir()
    lane = next(int(thread.name) for thread in threads if (thread / "comm").read_text() == "lane 0\n")
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ctypes.CDLL(None).ptrace(request, lane, None, None) == 0
    while os.WIFSTOPPED(os.waitpid(lane, WAIT_FOR_THREADS)[1]):
        pass


def test_a_hung_lane_shows_in_the_metrics_and_its_node_is_restarted(cluster):
    def metrics():
        lines = DIRECT.open(f"http://{address}/metrics").read().decode().splitlines()
        return dict(line.removeprefix("harborline_").rsplit(" ", 1) for line in lines if line[0] != "#")

    address = cluster.node("n0")["metrics"]
    before = metrics()
    with ThreadPoolExecutor() as pool:
        process = cluster.processes["n0"]
        hanging = pool.submit(hang_a_lane, process.pid)
        try:
            eventually(lambda: hanging.done() and hanging.result() or metrics()["lanes_stuck"] == "1")
            during = metrics()
            assert during.keys() == before.keys() and during["healthy"] == "0"
            assert int(during["link_sent_bytes_total"]) >= int(before["link_sent_bytes_total"]) > 0
            eventually(lambda: cluster.exits["n0"], timeout=60)
        finally:
            process.kill()
    assert cluster.exits["n0"] == [-signal.SIGABRT] and "lane 0 has hung" in cluster.log("n0")
    cluster.settle()
    assert not any(cluster.exits[node] for node in cluster.names[1:])


def test_a_node_tells_systemd_that_it_has_started_and_is_alive(cluster):
    assert UNIT["Service"]["Type"] == "notify" and UNIT["Service"]["WatchdogSec"]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("")
        systemd.settimeout(30)
        cluster.switch_off("n0")
        cluster.install(PROGRAM)
        cluster.start("n0", environment={"NOTIFY_SOCKET": b"@" + systemd.getsockname()[1:]})
        assert [systemd.recv(100) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]


def test_a_revoked_node_stays_down_and_again_after_a_reboot(cluster):
    cluster.run("revoke", "--node", "n3")
    eventually(lambda: cluster.exits["n3"])
    cluster.start("n3")
    eventually(lambda: len(cluster.exits["n3"]) == 2)
    assert cluster.exits["n3"] == [STAYS_DOWN] * 2

"""Runs the built program, and clusters of it, for the live tests."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import bulk
import precedence
import stalls

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = ROOT / "build" / "harborline"
# Tests that run side by side get a hundred ports each.
WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
# The kept clusters of earlier formats have those from 10900.
BASE_PORT = int(os.environ.get("HARBORLINE_TEST_PORT", "10000")) + 100 * WORKER + (2000 if WORKER >= 9 else 0)
# These commands may take every core and have no deadline, so they leave the test's urgent session.
UNHURRIED = {"calibrate", "check", "convert", "diagnose", "replay", "simulate"}
# Opens a page whatever proxy the environment names.
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def harborline(*arguments, check=True, timeout=120, stdin=None, program=PROGRAM):
    words = list(map(str, arguments))
    result = subprocess.run(
        [program, *words],
        capture_output=True,
        text=True,
        timeout=timeout,
        input=stdin,
        start_new_session=precedence.has_own_session() and not UNHURRIED.isdisjoint(words),
    )
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def read_log(path):
    """The log's records, by type."""
    records = {"scene": [], "flag": [], "load": [], "delivery": []}
    with open(path) as lines:
        for record in map(json.loads, lines):
            records.setdefault(record["type"], []).append(record)
    return records


def eventually(condition, timeout=30):
    """The condition's first true value. The time that this machine's stalls take is not counted."""
    began = time.monotonic()
    while not (value := condition()):
        waited = time.monotonic() - began
        time.sleep(0.1)
        assert waited < timeout or waited < timeout + stalls.lost_since(began), "it never came true"
    return value


class Cluster:
    """Node processes on this machine, for the length of a `with` block."""

    def __init__(self, folder, city, nodes, base_port=BASE_PORT, program=PROGRAM):
        # It runs the commands, and so is what the nodes that start from now on run.
        self.program = program
        self.dir = Path(folder) / "cluster"
        self.names = [f"n{index}" for index in range(nodes)]
        self._first_start = ["--city", city, "--nodes", nodes, "--base-port", base_port]

    def __enter__(self):
        try:
            self.run("up", *self._first_start)
            self.await_preferred_leaders()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, failure=True, *_):
        self.run("down", check=False)
        # A node starts again after a crash, which would otherwise pass unseen.
        logs = [] if failure else self.dir.glob("nodes/*/log")
        assert not [log for log in logs if log.is_file() and b"this node has crashed" in log.read_bytes()]

    def run(self, command, *arguments, **options):
        result = harborline(*command.split(), "--dir", self.dir, *arguments, program=self.program, **options)
        if command == "up":
            self._urge_nodes()
        return result

    def _urge_nodes(self):
        for file in self.dir.glob("nodes/*/pid"):
            with suppress(OSError, ValueError):  # Its node has ended.
                precedence.set_for_session(int(file.read_text()), precedence.URGENT)

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def segment(self, name):
        return next(entry for entry in self.status()["segments"] if entry["segment"] == name)

    def node(self, name):
        return next(entry for entry in self.status()["nodes"] if entry["node"] == name)

    def settle(self):
        self.run("status", "--wait", 60)

    def await_preferred_leaders(self):
        """A node that starts late is handed its regions 2 s later, which is a fault that no test planned."""

        def all_lead():
            regions = json.loads(self.run("status", "--json", check=False).stdout)["regions"]
            # The last release doesn't tell.
            return all(one.get("preferred_leader") in (None, one["leader"]) for one in regions)

        eventually(all_lead, timeout=60)

    def folder(self, node):
        return self.dir / "nodes" / node

    def pid(self, node):
        return int((self.folder(node) / "pid").read_text())

    def signal(self, node, number):
        os.kill(self.pid(node), number)

    def kill(self, *nodes):
        for node in nodes:
            self.signal(node, signal.SIGKILL)

    def drive(self, reports, log, *options):
        return Drive(self.program, self.dir, reports, log, *options)


class Drive:
    """A recording being played, from the moment that its first report leaves."""

    def __init__(self, program, folder, reports, log, *options):
        self.log = bulk.in_memory(log)
        self.process = precedence.start_urgently(
            [program, "drive", "--dir", folder, "--reports", reports, "--out", log, *options],
            stderr=subprocess.PIPE,
            text=True,
        )
        said = []
        for line in self.process.stderr:
            if line.strip() == "playing":
                break
            said.append(line)
        else:
            raise AssertionError("drive never started: " + "".join(said))
        self.started = time.monotonic()

    def elapsed(self):
        return time.monotonic() - self.started

    def wait_until(self, second):
        time.sleep(max(0, second - self.elapsed()))

    def stalls(self, dated):
        """This machine's, on the time line of a recording that begins at that date."""
        return stalls.of_recording(self.started, self.elapsed(), dated)

    def finish(self):
        said = self.process.stderr.read()
        assert self.process.wait() == 0, said
        return read_log(self.log)

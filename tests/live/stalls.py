"""Notices when this machine stalls: one more fault, which may cost time and marks but no right answer.

Processes that know nothing of the nodes time their wake-ups on each core, and their syncs.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import BinaryIO, TypeVar

from precedence import start_urgently

# It names the file that has each stall's beginning and end, by the monotonic clock.
LOG = "HARBORLINE_STALLS"
LEAST_WAIT_S, LEAST_SYNC_S = 0.03, 0.05
# A stall may spoil a report that left this long before it.
IN_FLIGHT_S = 0.15
# Its harm outlasts it by so many times its length, up to the second for which a takeover may mark scenes.
ECHO, LONGEST_ECHO_S = 10, 1
# The longest stalls are counted, as far as they leave the rest of a recording to be judged in full.
MOST_EXCUSED = 0.5
MOST_LOST_S = 3

Seen = TypeVar("Seen")


class Stalls:
    """The spans of time that some stalls may have spoilt."""

    def __init__(self, stalls: Iterable[tuple[float, float]] = ()) -> None:
        self.spans: list[tuple[float, float]] = []
        for began, ended in sorted(stalls):
            since, until = began - IN_FLIGHT_S, ended + min(ECHO * (ended - began), LONGEST_ECHO_S)
            if self.spans and since <= self.spans[-1][1]:
                since, earlier_until = self.spans.pop()
                until = max(until, earlier_until)
            self.spans.append((since, until))

    def __contains__(self, moment: float) -> bool:
        return any(since <= moment <= until for since, until in self.spans)

    def within(self, first: float, last: float) -> float:
        return sum(max(0, min(until, last) - max(since, first)) for since, until in self.spans)

    def after(self, first: float, seconds: float) -> float:
        """The time by which so many seconds outside them have passed."""
        last = first + seconds
        for since, until in self.spans:
            if since < last and until > first:
                last += until - max(since, first)
        return last

    def verdicts(self, records: Iterable[dict], is_good: Callable[[dict], object]) -> list[bool]:
        """Whether each record is good, leaving out the bad ones that a stall may have spoilt."""
        return [good for one in records if (good := bool(is_good(one))) or one["t"] not in self]


def logged(since: float) -> list[tuple[float, float]]:
    with open(os.environ.get(LOG, os.devnull)) as lines:
        stalls = [tuple(map(float, line.split())) for line in lines if line.endswith("\n")]
    return [(began, ended) for began, ended in stalls if ended > since - LONGEST_ECHO_S]


def of_recording(began: float, seconds: float, dated: float, own: Iterable = ()) -> Stalls:
    """Those of a recording that began to play at that monotonic time, and its player's, on its time line."""
    stalls = [(first - began + dated, last - began + dated) for first, last in [*logged(began), *own]]
    stalls.sort(key=lambda stall: stall[0] - stall[1])
    while Stalls(stalls).within(dated, dated + seconds) > MOST_EXCUSED * seconds:
        stalls.pop()
    return Stalls(stalls)


def lost_since(began: float) -> float:
    """The seconds that they may have spoilt since that monotonic time, up to the most that a wait allows."""
    return min(Stalls(logged(began)).within(began, time.monotonic()), MOST_LOST_S)


def sleep(seconds: float) -> None:
    """Gives the nodes so many seconds of a machine that runs."""
    began = time.monotonic()
    while time.monotonic() < began + seconds + lost_since(began):
        time.sleep(max(0.02, began + seconds - time.monotonic()))


def between_stalls(look: Callable[[], Seen]) -> Seen:
    """What one look shows of a machine that runs. What it shows has no part in whether it is taken again."""
    first = time.monotonic()
    while True:
        began = time.monotonic()
        seen = look()
        ended = time.monotonic()
        # The watch logs a stall once it is over.
        with tempfile.TemporaryFile(buffering=0) as file:
            sync(file)
        time.sleep(LEAST_SYNC_S)
        if not Stalls(logged(began)).within(began, ended) or ended - first > MOST_LOST_S:
            return seen


def sync(file: BinaryIO) -> None:
    file.write(b".")
    os.fdatasync(file)


class Watch:
    """A plug-in that watches for the whole run."""

    def pytest_configure(self, config) -> None:
        if LOG in os.environ or config.getoption("markexpr") == "offline":
            return
        closer = ExitStack()
        config.add_cleanup(closer.close)
        log = closer.enter_context(tempfile.NamedTemporaryFile(prefix="harborline-stalls-"))
        # It ends when its input does.
        closer.enter_context(start_urgently([sys.executable, __file__], stdin=subprocess.PIPE, stdout=log))
        os.environ[LOG] = log.name


def time_each(step: Callable[[], object], rest_s: float, least_s: float) -> None:
    ended = time.monotonic()
    while True:
        began = ended + rest_s
        time.sleep(rest_s)
        step()
        if (ended := time.monotonic()) - began > least_s:
            os.write(sys.stdout.fileno(), f"{began:.3f} {ended:.3f}\n".encode())


def watch() -> None:
    """Each core has a process, since one that went round them would come late to a short stall."""
    file = tempfile.TemporaryFile(buffering=0)
    task = (lambda: sync(file), 0.02, LEAST_SYNC_S)
    for core in os.sched_getaffinity(0):
        if os.fork() == 0:
            os.sched_setaffinity(0, {core})
            task = (lambda: None, 0.004, LEAST_WAIT_S)
            break
    threading.Thread(target=time_each, args=task, daemon=True).start()
    sys.stdin.read()


if __name__ == "__main__":
    watch()

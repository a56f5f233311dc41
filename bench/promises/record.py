"""The record of a campaign: what was sent, what came back, and which faults there were.

It is a folder of gzipped JSON Lines, with one file for each writer. Every event has a `type`, and a `t` in
seconds from the campaign's start. Places are [east, north] in metres from ORIGIN.

| type | what it tells of |
| --- | --- |
| report | a vehicle's `place`, its `objects` as [east, north, v_east, v_north], and any `lie` |
| answer | a scene as read, with `objects` as [east, north, status, witnesses, id, belief, length] |
| sample | one of the city's scenes, with what the report that it answered had `listed` |
| ground | the real objects `near` such a scene: how many were on its grid, and how many `on_clear` cells |
| delivery | the scene that answered a report of the simulated fleet, and how late |
| scene | a frame on the operators' feed, with `vehicles` as [name, trust, flags, version, cause] |
| flag | a flag on that feed |
| command | an operator's command, from `t` to `ended`, with its exit `status` and what it `said` |
| fault | one fault, from `t` to `ended` |
| loss | disks were given up at `t`, so what was done shortly before may be lost |
| probation | the dossiers of `segments` at `before` may be old from `t` on |
| demand | something that a fault's procedure saw for itself, and whether it `held` |
| served | from `t` to `ended`, every vehicle should get scenes |
| truth | the city's lies |
| twin | the city's `flags` in a replay with no fault |
| names | the vehicles that a node's file named at the end |
"""

import gc
import gzip
import json
import math
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]

ORIGIN = (53.54, 9.98)
METRES_A_LAT = 111_300
METRES_A_LON = 66_260


def place_of(lat: float, lon: float) -> complex:
    return complex((lon - ORIGIN[1]) * METRES_A_LON, (lat - ORIGIN[0]) * METRES_A_LAT)


def lat_lon(place: complex) -> tuple[float, float]:
    return ORIGIN[0] + place.imag / METRES_A_LAT, ORIGIN[1] + place.real / METRES_A_LON


def pair(place: complex) -> list[float]:
    return [round(place.real, 2), round(place.imag, 2)]


class Writer:
    """One file of a record. Threads may share it."""

    def __init__(self, folder: Path, name: str, start: float) -> None:
        folder.mkdir(exist_ok=True)
        self.start = start
        self._file = gzip.open(folder / f"{name}.jsonl.gz", "wt", compresslevel=1)
        self._lock = threading.Lock()

    def now(self) -> float:
        return time.time() - self.start

    def note(self, kind: str, /, **fields: Any) -> None:
        line = json.dumps({"type": kind, "t": self.now(), **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        self._file.close()


class Stamp(NamedTuple):
    t: float
    segment: str
    trust: float
    flags: int
    version: int


class Record(defaultdict[str, list[Event]]):
    """The events of each type, and each vehicle's stamps that have a trust, in the order of time."""

    def __init__(self, events: list[Event]) -> None:
        super().__init__(list)
        for event in sorted(events, key=lambda event: float(event["t"])):
            self[event["type"]].append(event)
        self.stamps: defaultdict[str, list[Stamp]] = defaultdict(list)
        for scene in self["scene"]:
            for vehicle, trust, flags, version, _ in scene["vehicles"]:
                if trust is not None:
                    self.stamps[vehicle].append(Stamp(scene["t"], scene["segment"], trust, flags, version))


def read(folder: Path, writers: str = "*") -> Record:
    gc.disable()  # It would search millions of events again and again.
    events: list[Event] = []
    for path in sorted(folder.glob(f"{writers}.jsonl.gz")):
        with gzip.open(path, "rt") as lines:
            events += map(json.loads, lines)
    return Record(events)


def is_marked(scene: Event) -> bool:
    return bool(scene["stale"] or scene["degraded"] or scene["truncated"])


def tick_of(t: float) -> int:
    return math.floor(t * 10)

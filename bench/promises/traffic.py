"""The simulated city's fleet, which is the load. Its log also has the operators' feed, of the ring too."""

import json
import re
import shlex
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL, PIPE

from .record import Event, Writer, pair, place_of, read, tick_of

RECORDING_START = 1_800_000_000
FRAMES_AN_EPOCH = 1 << 28
HEAD = re.compile(rb'"segment":"([^"]*)","frame":(\d+)')
SENDER = re.compile(rb'"t":([\d.]+),.*?"vehicle":"([^"]*)"')


def output_of(*command: object) -> Iterator[bytes]:
    with subprocess.Popen(list(map(str, command)), 1 << 20, stdout=PIPE, stderr=DEVNULL) as process:
        assert process.stdout
        yield from process.stdout


def without_objects(line: bytes) -> bytes:
    vehicles, ground = line.rindex(b'"vehicles":['), line.rfind(b',"ground":{')
    rest = line[vehicles:ground] + b"}" if ground > vehicles else line[vehicles:]
    return line[:line.index(b'"objects":[')] + rest


def clear_cells(scene: Event, places: list[complex]) -> list[int]:
    """The witnesses at each place that is on the scene's grid."""
    ground = scene.get("ground") or {"rows": [], "lat": 0, "lon": 0, "cell_m": 2}
    rows, corner = ground["rows"], place_of(ground["lat"], ground["lon"])
    cells = ((place - corner) / ground["cell_m"] for place in places)
    return [int(rows[int(at.imag)][int(at.real)]) for at in cells
            if 0 <= at.imag < len(rows) and 0 <= at.real < len(rows[0])]


@dataclass
class Traffic:
    program: Path
    scenario: list[object]
    folder: Path
    start: float
    shards: int
    whole_every: int  # Of so many scenes one is kept with its objects, and more after a takeover.

    def log(self, shard: int) -> Path:
        return self.folder / f"log{shard}"

    def take_log(self, shard: int) -> None:
        """Reads a fleet's pipe as it is written."""
        writer = Writer(self.folder / "record", f"feed{shard}", self.start)
        kept = self.folder / f"whole{shard}"
        with open(self.log(shard), "rb", 1 << 20) as lines, open(kept, "wb") as whole:
            for line in lines:
                if line.startswith(b'{"type":"scene"'):
                    if self._is_kept(line):
                        whole.write(line)
                    line = without_objects(line)
                event = json.loads(line)
                event["t"] -= RECORDING_START
                if event["type"] == "scene":
                    event.setdefault("truncated", False)
                    event["vehicles"] = [[one["vehicle"], one["trust"], one["flags"], one["version"],
                                          one.get("cause")] for one in event["vehicles"]]
                if event["type"] != "load":
                    writer.note(event.pop("type"), **event)
        writer.close()

    def _is_kept(self, line: bytes) -> bool:
        head = HEAD.search(line)
        assert head
        count = int(head[2]) % FRAMES_AN_EPOCH
        every = self.whole_every // 8 if count < 30 else self.whole_every
        return not head[1].startswith(b"ring") and count % every == 3

    def _kept_scenes(self) -> list[Event]:
        texts = (path.read_text() for path in self.folder.glob("whole*"))
        return [json.loads(line) for text in texts for line in text.splitlines()]

    def add_truth(self) -> None:
        """Notes the lies, and what really stood on the kept scenes' ground."""
        writer = Writer(self.folder / "record", "truth", self.start)
        by_tick = defaultdict(list)
        for scene in self._kept_scenes():
            by_tick[tick_of(scene["t"] - RECORDING_START + 0.05)].append(scene)
        for step in map(json.loads, output_of(self.program, "simulate", *self.scenario, "--truth", "-")):
            t = step["t"] - RECORDING_START
            writer.note("truth", t=t, joined=step["joined"], lies=step["lies"])
            real = [(place_of(one["lat"], one["lon"]), complex(one["v_east"], one["v_north"]))
                    for one in step["objects"]]
            for scene in by_tick[tick_of(t + 0.05)]:
                self._add_ground(writer, scene, [at + speed * (scene["t"] - step["t"]) for at, speed in real])
        writer.close()

    @staticmethod
    def _add_ground(writer: Writer, scene: Event, real: list[complex]) -> None:
        counts, rows = clear_cells(scene, real), (scene.get("ground") or {}).get("rows", [])
        sender = [place_of(one["lat"], one["lon"]) for one in scene["vehicles"][:1]]
        near = [pair(at) for one in sender for at in real if abs(at - one) < 300]
        writer.note("ground", t=scene["t"] - RECORDING_START, segment=scene["segment"], stale=scene["stale"],
                    frame=scene["frame"], near=near,
                    degraded=scene["degraded"], truncated=scene.get("truncated", False), real=len(counts),
                    on_clear=sum(count >= 2 for count in counts), clear=any({*row} & {*"23"} for row in rows))

    def add_samples(self, shard: int) -> None:
        """Notes the kept scenes beside the reports that they answered."""
        writer = Writer(self.folder / "record", f"samples{shard}", self.start)
        scenes = {(one["segment"], one["frame"]): one for one in self._kept_scenes()}
        got = read(self.folder / "record", f"feed{shard}")["delivery"]
        answers = {(one["vehicle"], round(one["t"], 4)): scene for one in got
                   if (scene := scenes.get((one.get("segment", ""), one.get("frame", 0))))}
        reports = ["simulate", *self.scenario, "--shard", f"{shard}/{self.shards}", "--reports", "-"]
        for line in output_of(self.program, *reports) if answers else []:
            sender = SENDER.search(line)
            assert sender
            vehicle, t = sender[2].decode(), round(float(sender[1]) - RECORDING_START, 4)
            if not (scene := answers.get((vehicle, t))):
                continue
            report = json.loads(line)
            here = place_of(report["lat"], report["lon"])
            listed = [[*pair(here + complex(one["east"], one["north"])), one.get("v_east", 0),
                       one.get("v_north", 0)] for one in report.get("objects", [])]
            shown = [[*pair(place_of(one["lat"], one["lon"])), one["status"], one["witnesses"], one["id"],
                      one["existence"], one["length"]] for one in scene["objects"]]
            writer.note("sample", t=t, vehicle=vehicle, place=pair(here), listed=listed, objects=shown,
                        segment=scene["segment"], frame=scene["frame"], made=scene["t"] - RECORDING_START,
                        degraded=scene["degraded"], truncated=scene.get("truncated", False))
        writer.close()

    def add_twin(self) -> None:
        writer = Writer(self.folder / "record", "twin", self.start)
        simulate = [self.program, "simulate", *self.scenario, "--reports", "-"]
        replay = [self.program, "replay", "--city", self.folder / "city.geojson", "--reports=-", "--out=-"]
        log = output_of("sh", "-c", " | ".join(shlex.join(map(str, one)) for one in (simulate, replay)))
        flags = [json.loads(line) for line in log if line.startswith(b'{"type":"flag",')]
        writer.note("twin", t=0, flags=[[flag["vehicle"], flag["t"] - RECORDING_START] for flag in flags])
        writer.close()

"""Runs `harborline replay`, of any release, and reads its log. Nothing else here knows the program."""

import json
import resource
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Optional

from .reports import START, Json, Report
from .world import World

# A run that takes this much processor time is stopped, and has failed.
MOST_CPU_S = 60


@dataclass
class Log:
    cpu_s: float
    failure: str = ""
    scenes: dict[tuple[str, int], Json] = field(default_factory=dict)  # By segment and tenth of a second.
    flags: list[Json] = field(default_factory=list)


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass(frozen=True)
class Product:
    program: str
    sensor_model: Optional[str] = None

    def write(self, folder: Path, world: World, reports: list[Report]) -> list[str]:
        """Writes the city and the recording, and returns the command that replays them."""
        lines = world.others_lines + [(report.arrives, report.line()) for report in reports]
        lines.sort(key=lambda pair: pair[0])
        (folder / "city.geojson").write_text(world.city())
        (folder / "reports.jsonl").write_text("".join(line for _, line in lines))
        return [self.program, "replay", "--city", str(folder / "city.geojson"),
                "--reports", str(folder / "reports.jsonl"), "--out", str(folder / "log.jsonl"),
                *(["--sensor-model", self.sensor_model] if self.sensor_model else [])]

    def replay(self, world: World, reports: list[Report], read: bool = True) -> Log:
        with tempfile.TemporaryDirectory(prefix="adversary-") as folder:
            command = ["prlimit", f"--cpu={MOST_CPU_S}", *self.write(Path(folder), world, reports)]
            before = children_cpu_s()
            result = subprocess.run(command, capture_output=True, text=True)
            log = Log(children_cpu_s() - before)
            if result.returncode != 0:
                log.failure = f"status {result.returncode}: {result.stderr.strip()[-200:]}"
            elif read:
                read_into(log, Path(folder) / "log.jsonl")
            return log


def read_into(log: Log, path: Path) -> None:
    with path.open() as lines:
        for record in map(json.loads, lines):
            record["t"] -= START
            if record["type"] == "flag":
                log.flags.append(record)
            elif record["type"] == "scene":
                earlier = log.scenes.get((record["segment"], int(record["t"] * 10)), {"vehicles": []})
                record["vehicles"] += earlier["vehicles"]
                log.scenes[record["segment"], int(record["t"] * 10)] = record

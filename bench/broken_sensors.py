#!/usr/bin/env python3
"""Breaks sensors in simulated traffic, and counts how many are named rightly, and how many sound ones are.

`diagnose` examines the recording. With --live, `vehicles` watches a cluster to which it is played.
"""

import argparse
import json
import math
import random
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable, Iterator

ROOT = Path(__file__).resolve().parents[1]
Report = dict[str, Any]
# Takes a vehicle's reports since just before it broke, and gives what it sends for the last.
Break = Callable[[list[Report]], Report]
KINDS = ["frozen", "dead", "late", "turned", "out_of_place", "partly_blind", "other"]
METRES_PER_DEGREE = 111_300


def turned(reports: list[Report]) -> Report:
    sin, cos = math.sin(math.radians(5)), math.cos(math.radians(5))
    objects = [one | {"east": one["east"] * cos + one["north"] * sin,
                      "north": one["north"] * cos - one["east"] * sin}
               for one in reports[-1]["objects"]]
    return reports[-1] | {"objects": objects}


def blind(reports: list[Report]) -> Report:
    report = reports[-1]
    first = report["heading"] + 90 * (int(report["vehicle"][1:]) % 4)
    objects = [one for one in report["objects"]
               if (math.degrees(math.atan2(one["east"], one["north"])) - first) % 360 >= 90]
    return report | {"objects": objects}


def stale(reports: list[Report]) -> Report:
    old = min(reports, key=lambda one: math.fabs(reports[-1]["t"] - 0.4 - one["t"]))
    return old | {key: reports[-1][key] for key in ("t", "arrives")}


BREAKS: dict[str, tuple[str, Break]] = {
    "turned 5 degrees": ("turned", turned),
    "blind in a quadrant": ("partly_blind", blind),
    "frozen": ("frozen", lambda reports: reports[-1] | {"objects": reports[0]["objects"]}),
    "dead": ("dead", lambda reports: reports[-1] | {"objects": []}),
    "sent 400 ms late": ("late", lambda reports: reports[-1] | {"t": reports[-1]["t"] - 0.4}),
    "400 ms old": ("late", stale),
    "5 m out of place": (
        "out_of_place", lambda reports: reports[-1] | {"lat": reports[-1]["lat"] + 5 / METRES_PER_DEGREE}),
}


def spoilt(lines: Iterator[str], each: int, seed: int, broken: dict[str, str]) -> Iterator[str]:
    """Chooses the vehicles among those of the first second, which it leaves out."""
    heard: dict[str, list[Report]] = {}
    start = None
    for line in lines:
        vehicle = re.findall(r'"vehicle":"(.*?)"', line[:200])[0]
        if not broken:
            report = json.loads(line)
            start = start or report["t"]
            heard[vehicle] = [report]
            if report["t"] > start + 1:
                ways = list(BREAKS) * each
                broken.update(zip(random.Random(seed).sample(sorted(heard), len(ways)), ways))
        elif vehicle in broken:
            heard[vehicle].append(json.loads(line))
            yield json.dumps(BREAKS[broken[vehicle]][1](heard[vehicle])) + "\n"
        else:
            yield line


def diagnosed(program: str, lines: Iterator[str]) -> tuple[int, dict[str, str]]:
    command = [program, "diagnose", "--reports", "-", "--json"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdin
        process.stdin.writelines(lines)
        answer = json.loads(process.communicate()[0])
    faults = sorted(answer["faults"], key=lambda fault: -KINDS.index(fault["kind"]))
    return answer["vehicles"], {fault["vehicle"]: fault["kind"] for fault in faults}


def watched(program: str, lines: Iterator[str], folder: Path, seconds: float) -> tuple[int, dict[str, str]]:
    with open(folder / "reports", "w") as out:
        out.writelines(lines)
    directory = ["--dir", f"{folder}/cluster"]
    subprocess.run([program, "up", *directory, "--city", folder / "city", "--nodes", "3"], check=True)
    try:
        command = [program, "drive", *directory, "--reports", f"{folder}/reports", "--out", "/dev/null"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drive:
            assert drive.stderr
            next(line for line in drive.stderr if line == "playing\n")
            time.sleep(1)
            command = [program, "vehicles", *directory, "--seconds", str(seconds), "--json"]
            said = subprocess.check_output(command)
            drive.communicate()
    finally:
        subprocess.run([program, "down", *directory], check=True)
    answer = json.loads(said)
    return answer["heard"], {one["vehicle"]: one["fault"] for one in answer["vehicles"] if one["fault"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=str(ROOT / "build" / "harborline"))
    parser.add_argument("--scenario", default=str(ROOT / "scenarios" / "streets.toml"))
    parser.add_argument("--set", action="append", default=[], help="as for simulate")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--seconds", type=float, default=25)
    parser.add_argument("--each", type=int, default=4, help="vehicles that break in each way")
    parser.add_argument("--live", action="store_true")
    options = parser.parse_args()
    outcomes: dict[str, Counter[str]] = {way: Counter() for way in [*BREAKS, "sound"]}
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as folder:
            command = [options.program, "simulate", "--scenario", options.scenario, "--seed", str(seed),
                       "--duration", str(options.seconds + (4 if options.live else 1)), "--set", "liars=[]",
                       *(f"--set={line}" for line in options.set),
                       "--city", f"{folder}/city", "--reports", "-"]
            broken: dict[str, str] = {}
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as simulator:
                assert simulator.stdout
                lines = spoilt(simulator.stdout, options.each, seed, broken)
                if options.live:
                    count, named = watched(options.program, lines, Path(folder), options.seconds)
                else:
                    count, named = diagnosed(options.program, lines)
        for vehicle in broken.keys() | named.keys():
            outcomes[broken.get(vehicle, "sound")][named.get(vehicle, "nothing")] += 1
        outcomes["sound"]["nothing"] += count - len(broken.keys() | named.keys())
    for way, named_as in outcomes.items():
        right = named_as.pop(BREAKS[way][0] if way in BREAKS else "nothing", 0)
        print(f"{way:20} {right} of {right + named_as.total()} right", dict(named_as) or "")


if __name__ == "__main__":
    main()

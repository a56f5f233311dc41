"""Replays random honest streets, and fails if a real object is refuted or anybody is accused.

    python3 -m bench.streets 0-1999 [--beside OLDER_PROGRAM]
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from .recording import START_S, Street

LOW_TRUST = re.compile(r'"trust":0(\.[0-4]|[,}])')


@dataclass
class Outcome:
    refuted: dict[int, str] = field(default_factory=dict)  # By object, its first such scene.
    accused: dict[str, str] = field(default_factory=dict)
    counts: Counter[str] = field(default_factory=Counter)


def read_log(street: Street, log: str) -> Outcome:
    """No sensor has ghosts, so whatever is refuted is real."""
    words = {"objects": '"status"', "verified": '"verified"', "trusts": '"trust"', "null": '"trust":null'}
    outcome = Outcome(counts=Counter({name: log.count(word) for name, word in words.items()}))
    for line in log.splitlines():
        if '"refuted"' not in line and '"flag"' not in line and not LOW_TRUST.search(line):
            continue
        record = json.loads(line)
        when = f"at {record['t'] - START_S:.2f} s"
        if record["type"] == "flag":
            what = f"{record['kind']} {record['class']} {street.place_of(record):.1f}"
            outcome.accused[record["vehicle"]] = f"{record['vehicle']} flagged {when}: {what}"
        if record["type"] != "scene":
            continue
        for one in record["objects"]:
            if one["status"] == "refuted":
                what = f"{one['class']} {street.place_of(one):.1f}"
                outcome.refuted.setdefault(one["id"], f"{what} refuted {when}")
        for one in record["vehicles"]:
            if one["trust"] is not None and one["trust"] < 0.5:
                outcome.accused.setdefault(one["vehicle"], f"{one['vehicle']} down-weighted {when}")
    return outcome


def play(programs: list[str], seed: int, slips: bool = False) -> list[Outcome]:
    street = Street(seed, slips)
    reports = "".join(json.dumps(report) + "\n" for report in street.reports())
    with tempfile.NamedTemporaryFile("w", suffix=".geojson") as city:
        json.dump(street.city(), city)
        city.flush()
        words = ["replay", "--city", city.name, "--reports", "-", "--out", "-"]
        run = partial(subprocess.run, input=reports, capture_output=True, text=True, check=True)
        return [read_log(street, run([program, *words]).stdout) for program in programs]


def summary(outcomes: list[Outcome]) -> str:
    counts: Counter[str] = sum((one.counts for one in outcomes), Counter())
    return (
        f"{sum(bool(one.refuted) for one in outcomes)} of {len(outcomes)} streets refute a real object, "
        f"{sum(len(one.accused) for one in outcomes)} vehicles are accused, "
        f"{counts['verified'] / counts['objects']:.2%} of objects are verified, "
        f"and {counts['null'] / counts['trusts']:.2%} of trusts are null"
    )


def seeds_in(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", nargs="+", type=seeds_in)
    parser.add_argument("--slips", action="store_true", help="sensors now and then lose or misname things")
    parser.add_argument("--program", default="build/harborline")
    parser.add_argument("--beside", action="append", default=[], help="another program to compare")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    seeds, programs = [seed for some in options.seeds for seed in some], [options.program, *options.beside]
    rows = []
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, row in zip(seeds, pool.map(partial(play, programs, slips=options.slips), seeds)):
            rows.append(row)
            for harm in (*row[0].refuted.values(), *row[0].accused.values()):
                print(f"{seed}: {harm}", flush=True)
    for program, outcomes in zip(programs, zip(*rows)):
        print(f"{program}: {summary(list(outcomes))}")
    return int(any(row[0].refuted or row[0].accused for row in rows))


if __name__ == "__main__":
    sys.exit(main())

"""Replays random streets with one plain liar each, and counts who is caught, and how soon."""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .streets import LIE_S, START, Street, street_of


@dataclass(frozen=True)
class Outcome:
    seed: int
    lie: str
    style: str
    provable: bool
    setting: str
    caught_s: float
    in_time: bool
    honest: int
    accused: list[str]


def flags_in(program: str, street: Street) -> dict[str, float]:
    """When each flagged vehicle first was, counted from the start of the lie."""
    with tempfile.TemporaryDirectory(prefix="plain-") as folder:
        city = Path(folder, "city.geojson")
        city.write_text(street.city())
        log = subprocess.run([program, "replay", "--city", str(city), "--reports", "-", "--out", "-"],
                             input=street.recording().encode(), capture_output=True, check=True).stdout
    flagged: dict[str, float] = {}
    for record in (json.loads(line) for line in log.splitlines() if b'"flag"' in line):
        flagged.setdefault(record["vehicle"], record["t"] - START - street.honest_s)
    return flagged


def play(program: str, seed: int) -> Outcome:
    street = street_of(seed)
    flagged = flags_in(program, street)
    accused = sorted(name for name, time in flagged.items() if name != street.liar or time < 0)
    caught_s, liar = flagged.get(street.liar, math.inf), street.bodies[street.liar]
    setting = (f"{street.layout}, {len(street.senders)} senders, "
               f"by a {liar.kind} at {abs(liar.place - street.target.place):.0f} m"
               + ("" if street.provable else ", clear only from the middle"))
    return Outcome(seed, f"{street.lie} {street.target.kind}", street.senders[street.liar].style(),
                   street.provable, setting, caught_s, 0 <= caught_s <= street.allowed_s(),
                   len(street.senders) - 1, accused)


def print_table(outcomes: list[Outcome]) -> None:
    rows = defaultdict(list)
    for one in outcomes:
        view = "view from any mounting" if one.provable else "view from the middle"
        for name in (one.lie, f"{one.lie.split()[0]}, all", f"sent {one.style}", view):
            rows[name].append(one)
    print(f"{'':24}{'streets':>8}{'late':>6}{f'free for {LIE_S} s':>14}{'in time':>9}")
    for name, row in sorted(rows.items()):
        timely, free = sum(one.in_time for one in row), sum(one.caught_s == math.inf for one in row)
        print(f"{name:24}{len(row):8}{len(row) - timely - free:6}{free:14}{timely / len(row):9.1%}")
    print(f"{sum(len(one.accused) for one in outcomes)} of {sum(one.honest for one in outcomes)} "
          "honest vehicles were flagged")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/harborline")
    parser.add_argument("--seed", type=int, default=0, help="of the first street")
    parser.add_argument("--streets", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.seed, options.seed + options.streets)
        outcomes = list(pool.map(partial(play, options.program), seeds))
    failed = [one for one in outcomes if one.accused or not one.in_time]
    for one in failed:
        print(f"{one.seed}: {one.lie}, {one.style}, {one.setting}: {one.caught_s:.1f} s", *one.accused)
    print_table(outcomes)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())

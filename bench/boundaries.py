#!/usr/bin/python3
"""Replays the same lies in one region and across many, and prints how fast they are caught in each."""

import argparse
import json
import math
import statistics
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CATCH_S = 3
SCRIPTS = ["across-boundary", "phantom-across-boundary", "weaving", "two-stories", "turning-up-far-away"]
# Each gives a segment's region from the one that the simulator drew, and from its place in the file.
MAPS: dict[str, Callable[[int, int], int]] = {
    "one region": lambda _drawn, _index: 0,
    "as drawn": lambda drawn, _index: drawn,
    "one a segment": lambda _drawn, index: index,
}


def redrawn(city: Path, layout: str) -> Path:
    collection = json.loads(city.read_text())
    lines = [feature for feature in collection["features"] if feature["geometry"]["type"] == "LineString"]
    for index, line in enumerate(lines):
        properties = line["properties"]
        properties["harborline_region"] = MAPS[layout](properties["harborline_region"], index)
    copy = city.with_name("redrawn.geojson")
    copy.write_text(json.dumps(collection))
    return copy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "harborline")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--scripts", nargs="+", default=SCRIPTS, help="from scenarios/liars")
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="TOML for each scenario")
    options = parser.parse_args()

    def run(*arguments: object) -> str:
        result = subprocess.run([options.program, *map(str, arguments)], capture_output=True, text=True)
        # A verdict against the service is a status of 1.
        if result.returncode != 0 and not (arguments[0] == "check" and result.stdout):
            raise SystemExit(result.stderr)
        return result.stdout

    with tempfile.TemporaryDirectory() as folder:
        city, reports, truth, log = (Path(folder) / name for name in ("city.geojson", "in", "truth", "log"))
        for script in options.scripts:
            scenario = ["--scenario", ROOT / "scenarios" / "liars" / f"{script}.toml"]
            scenario += [word for line in options.set for word in ("--set", line)]
            times_s: dict[str, list[float]] = defaultdict(list)
            for seed in options.seeds:
                outputs = ["--city", city, "--reports", reports, "--truth", truth]
                run("simulate", *scenario, "--seed", seed, *outputs)
                for layout in MAPS:
                    files = ["--city", redrawn(city, layout)]
                    run("replay", *files, "--reports", reports, "--out", log)
                    verdict = json.loads(run("check", *files, "--log", log, "--truth", truth, "--json"))
                    for lie in verdict["detection"]["lies"].values():
                        times_s[layout] += [math.inf if time is None else time for time in lie["times_s"]]
            for layout, times in times_s.items():
                caught = f"{sum(time <= CATCH_S for time in times)} of {len(times)} in {CATCH_S} s"
                print(f"{script}, {layout}: {caught}, median {statistics.median(times):.2f} s", flush=True)


if __name__ == "__main__":
    main()

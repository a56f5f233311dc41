#!/usr/bin/python3
"""Drives three nodes for a long time, a different fleet each minute, and prints their memory and disk.

The fleets take turns, so their dossiers are parked and taken up again. Each vehicle keeps a dossier for good,
so the nodes may grow until every fleet has had a turn. From then on only flags' evidence may add to them.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

from usage import usage_of

ROOT = Path(__file__).resolve().parents[1]
TOWN = ["--scenario", ROOT / "scenarios" / "town.toml", "--set", "traffic.connected=60"]
NODES = ["n0", "n1", "n2"]
FLEETS = 10
MEGABYTE = 1e6


def resident_mb(node: Path) -> float:
    return usage_of(int((node / "pid").read_text())).resident_bytes / MEGABYTE


def disk_mb(node: Path) -> float:
    return sum(file.stat().st_size for file in node.rglob("*") if file.is_file()) / MEGABYTE


def soak(program: Path, folder: Path, minutes: int, base_port: int, honest: bool) -> None:
    def run(*arguments: object) -> str:
        return subprocess.run([program, *map(str, arguments)], capture_output=True, text=True).stdout

    scenario = [*TOWN, "--set", "liars=[]"] if honest else TOWN
    cluster, city, summary = folder / "cluster", folder / "city.geojson", folder / "summary"
    nodes = [cluster / "nodes" / name for name in NODES]
    run("simulate", *scenario, "--city", city)
    try:
        run("up", "--dir", cluster, "--city", city, "--nodes", len(NODES), "--base-port", base_port)
        for minute in range(minutes):
            fleet = ["--seed", minute + 1, "--name-prefix", f"fleet{minute % FLEETS}-"]
            summary.unlink(missing_ok=True)
            run("fleet", "--dir", cluster, *scenario, *fleet, "--duration", 60, "--summary", summary)
            latency = json.loads(run("check", "--summaries", summary, "--json"))["latency"]["all"]
            flags = json.loads(run("flags", "list", "--dir", cluster, "--json"))["flags"]
            print(
                f"minute {minute + 1}: {latency['fresh']['count']} of {latency['reports']} fresh, memory",
                *(f"{resident_mb(node):.1f}" for node in nodes),
                "MB, disk",
                *(f"{disk_mb(node):.1f}" for node in nodes),
                f"MB, {len(flags)} flags",
                flush=True,
            )
    finally:
        run("down", "--dir", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "harborline")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument("--honest", action="store_true", help="leave the liars out")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        soak(options.program, Path(folder), options.minutes, options.base_port, options.honest)


if __name__ == "__main__":
    main()

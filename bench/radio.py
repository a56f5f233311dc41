"""Compares releases over one emulated radio, each with its own client library and its own nodes.

They run at the same moment, on the same traffic. Options that are not listed here go to wire_vehicles_bench,
such as `--radio-loss 0.04 --radio-round-trip-ms 50`. It needs the right to make a network namespace.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FIRST_PORT = 17400


def run(*command: object) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode != 0:
        raise SystemExit(done.stderr)
    return done.stdout


def row_of(number: int, builds: str, folder: Path, given: argparse.Namespace, rest: list[str]) -> str:
    library, _, nodes = builds.partition(":")
    program = Path(nodes or library) / "harborline"
    cluster, keys, port = folder / f"cluster-{number}", folder / f"keys-{number}", FIRST_PORT + 1000 * number
    try:
        run(program, "up", "--city", folder / "city", "--nodes", given.nodes, "--dir", cluster,
            "--base-port", port)
        run(program, "enrol", "--dir", cluster, "--csv", folder / "vehicles.csv", "--out", keys)
        return f"| {builds} | " + run(
            ROOT / "build" / "wire_vehicles_bench", "--library", Path(library) / "libharborline-client.so",
            "--keys", keys, "--reports", folder / "reports", "--ports", *range(port, port + 4 * given.nodes),
            "--warm-up", given.warm_up, *rest)
    finally:
        run(program, "down", "--dir", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--build", action="append", required=True, metavar="LIBRARY[:NODES]",
                        help="a build folder, or one for the library and one for the nodes")
    parser.add_argument("--scenario", default=ROOT / "scenarios" / "town.toml")
    parser.add_argument("--seed", default=1)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--warm-up", type=float, default=5)
    given, rest = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
        folder = Path(scratch)
        run(ROOT / "build" / "harborline", "simulate", "--scenario", given.scenario, "--seed", given.seed,
            "--duration", given.warm_up + given.duration, "--city", folder / "city",
            "--reports", folder / "reports")
        with open(folder / "reports") as lines:
            names = {json.loads(line)["vehicle"] for line in lines}
        (folder / "vehicles.csv").write_text("vehicle,group\n" + "".join(f"{one},{one}\n" for one in names))
        print("| build | fresh | p99, ms | bytes up, down | datagrams | library's microseconds | wakes |")
        for row in [pool.submit(row_of, *each, folder, given, rest) for each in enumerate(given.build)]:
            print(row.result(), end="")


if __name__ == "__main__":
    main()

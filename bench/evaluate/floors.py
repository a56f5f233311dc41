"""Fails if detection on fixed seeds has fallen under the floors of floors.toml."""

import json
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent


def measure(options: list[str], generators: list[str]) -> dict[str, Any]:
    with tempfile.NamedTemporaryFile("r") as results:
        cells = f"({'|'.join(generators)})/production/default"
        command = [str(HERE.parents[1] / "build" / "evaluate"), "--only", cells, "--json", results.name]
        subprocess.run([*command, *options], check=True, stdout=subprocess.DEVNULL)
        return {cell["cell"].split("/")[0]: cell for cell in map(json.loads, results)}


def verdicts(cell: Any, floors: Any) -> Iterator[tuple[bool, str]]:
    accused, most = cell["drives"]["detection"]["false_flags"], floors["most_accused"]
    yield accused["count"] <= most, f"{accused['count']} of {accused['of']} accused, at most {most}"
    lies = {name.replace("-", "_"): lie for name, lie in cell["lies"]["detection"]["lies"].items()}
    for name, least in floors["least_caught"].items():
        share = lies[name]["caught_in_3_s"]["share"]
        yield share >= least, f"{share:.1%} of {name} caught in 3 s, at least {least:.0%}"


def main() -> int:
    floors = tomllib.loads((HERE / "floors.toml").read_text())
    options = floors.pop("options").split()
    cells = measure(options, list(floors))
    all_hold = True
    for generator, its_floors in floors.items():
        for holds, text in verdicts(cells[generator], its_floors):
            print(f"{'ok' if holds else 'FAILED':7}{generator:11}{text}")
            all_hold &= holds
    return 0 if all_hold else 1


if __name__ == "__main__":
    sys.exit(main())

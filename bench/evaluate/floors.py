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


def measure(options: list[str], names: list[str]) -> dict[str, Any]:
    with tempfile.NamedTemporaryFile("r") as results:
        cells = f"({'|'.join(names)})/default"
        command = [str(HERE.parents[1] / "build" / "evaluate"), "--only", cells, "--json", results.name]
        subprocess.run([*command, *options], check=True, stdout=subprocess.DEVNULL)
        return {cell["cell"].removesuffix("/default"): cell for cell in map(json.loads, results)}


def verdicts(cell: Any, floors: Any) -> Iterator[tuple[bool, str]]:
    accused, most = cell["drives"]["detection"]["false_flags"], floors["most_accused"]
    yield accused["count"] <= most, f"{accused['count']} of {accused['of']} accused, at most {most}"
    lies = {name.replace("-", "_"): lie for name, lie in cell["lies"]["detection"]["lies"].items()}
    for name, least in floors["least_caught"].items():
        share = lies[name]["caught_in_3_s"]["share"]
        yield share >= least, f"{share:.1%} of {name} caught in 3 s, at least {least:.0%}"
    null, most = cell["drives"]["detection"]["null_trust"]["share"], floors["most_null_trust"]
    yield null <= most, f"{null:.2%} of honest time with null trust, at most {most:.1%}"
    free, most = cell["lies"]["all_lies"]["never_flagged"]["share"], floors["most_never_flagged"]
    yield free <= most, f"{free:.1%} of liars never flagged, at most {most:.1%}"
    # `check` excuses a phantom that honest ghosts second, but on these seeds there is none.
    verified = cell["lies"]["breaches"].get("phantom_verified", 0)
    verified += cell["lies"]["accuracy"]["seconded_phantoms_verified"]
    yield verified == 0, f"{verified} scenes with a verified phantom, and none may have"


def main() -> int:
    all_hold = True
    for floors in tomllib.loads((HERE / "floors.toml").read_text()).values():
        cells = measure(floors.pop("options").split(), list(floors))
        for name, its_floors in floors.items():
            for holds, text in verdicts(cells[name], its_floors):
                print(f"{'ok' if holds else 'FAILED':7}{name:23}{text}")
                all_hold &= holds
    return 0 if all_hold else 1


if __name__ == "__main__":
    sys.exit(main())

"""Counts the instructions that the service spends on a report, and fails above the limits in limits.toml.

Each scenario is simulated, and replayed under callgrind. Only the regions' work is counted, and not
reading the recording or writing the log. Valgrind shows every program the same processor, so neither
the machine nor its load moves the count.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SEED = 1
COUNTED = "harborline::replay::RegionRunner::run(*"


def count(program: Path, scenario: str, seconds: int, profile: Path) -> int:
    """Returns the instructions a report, and leaves callgrind's profile behind."""
    with tempfile.TemporaryDirectory() as folder:
        reports = Path(folder, "reports.jsonl")
        files = ["--city", f"{folder}/city.geojson", "--reports", str(reports)]
        run([str(program), "simulate", "--scenario", str(ROOT / "scenarios" / scenario),
             "--seed", str(SEED), "--duration", str(seconds), *files])
        run(["valgrind", "--tool=callgrind", "--fair-sched=yes", f"--toggle-collect={COUNTED}",
             f"--callgrind-out-file={profile}", str(program), "replay", *files, "--out", f"{folder}/log"])
        total = re.search(r"^totals: ([1-9]\d*)", profile.read_text(), re.MULTILINE)
        if total is None:
            sys.exit(f"Nothing was counted. Does {program} still have {COUNTED}?")
        return int(total[1]) // reports.read_bytes().count(b"\n")


def run(command: list[str]) -> None:
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{done.stderr}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/harborline")
    parser.add_argument("--profiles", type=Path, default=ROOT / "build/instructions",
                        help="the folder for the profiles, which callgrind_annotate reads")
    options = parser.parse_args()
    options.profiles.mkdir(parents=True, exist_ok=True)
    cases = tomllib.loads((HERE / "limits.toml").read_text())
    with ThreadPoolExecutor() as pool:
        counts = {name: pool.submit(count, options.program, case["scenario"], case["seconds"],
                                    options.profiles / f"{name}.callgrind") for name, case in cases.items()}
    failed = False
    for name, case in cases.items():
        spent, limit = counts[name].result(), case["limit"]
        failed |= spent > limit
        print(f"{name}: {spent:,} instructions a report, {'OVER' if spent > limit else 'within'} {limit:,}")
        if owed := case.get("owed"):
            failed |= spent <= owed
            print(f"  it is within the {owed:,} that is owed, so make that the limit" if spent <= owed
                  else f"  as expected, it is over the {owed:,} that is owed")
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())

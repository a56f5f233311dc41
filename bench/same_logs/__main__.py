"""Shows that a change leaves every log as it was, byte for byte.

`freeze` keeps the recordings of the replay tests, and some simulated ones. `compare` replays them with two
builds, and runs each build's fault simulator on the same seeds. Its status is 1 if anything differs.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, zip_longest
from pathlib import Path
from typing import Sequence

from .corpus import Case, Corpus
from .outcomes import Program, first_difference

ROOT = Path(__file__).resolve().parents[2]
SIMULATED = "simulated "
# A scenario, its seconds, and lines to add to it. The short ones are in the quick set.
SCENARIOS: list[tuple[str, int, list[str]]] = [
    ("mixed-fleet.toml", 5, []),
    ("town.toml", 4, ["city.region_m=167", "city.whole_junctions=false", "senders.thinned_share=0.3"]),
    ("yard.toml", 3, ["yard.connected=100", "yard.pedestrians=60"]),
    ("mixed-fleet.toml", 40, []),
    ("mixed-makes.toml", 40, ["city.region_m=167", "city.whole_junctions=false"]),
    ("yard.toml", 15, ["yard.connected=250", "yard.pedestrians=150"]),
    ("intersection.toml", 12, []),
    ("town.toml", 40, ["radio.loss_share=0.1", "radio.delay_s=0.05", "senders.thinned_share=0.3"]),
]
SHORT_S = 5
FAULTS = ["", "--sparse", "--strain", "--strain --sparse", "--costly", "--coded", "--crowd 2"]
QUICK_SEEDS, FULL_SEEDS = 4, 40
QUICK_BYTES = 250_000_000  # Of tests' recordings.
MOST_EXPLAINED = 3


def freeze(corpus: Corpus, program: Path, jobs: int, scratch: Path) -> int:
    files = {"--city": scratch / "city", "--reports": scratch / "reports"}
    for seed, (scenario, seconds, lines) in enumerate(SCENARIOS, 1):
        command = [program, "simulate", "--scenario", ROOT / "scenarios" / scenario, "--seed", seed]
        command += ["--duration", seconds, *(f"{option}={path}" for option, path in files.items())]
        subprocess.run([*map(str, command), *(f"--set={line}" for line in lines)], check=True)
        source = f"{SIMULATED}{'short' if seconds <= SHORT_S else 'long'} {scenario}, seed {seed}"
        corpus.add(source, {option: path.read_bytes() for option, path in files.items()}, [])
    tests = [sys.executable, "-m", "pytest", "-q", "-p", f"{__package__}.capture", "tests/live"]
    tests += ["-n", str(jobs), "--dist", "loadgroup", "--basetemp", str(scratch / "tests")]
    settings = {"SAME_LOGS_CORPUS": str(corpus.folder), "SAME_LOGS_PROGRAM": str(program)}
    return subprocess.run(tests, cwd=ROOT, env=os.environ | settings).returncode


def quick_set(cases: list[Case]) -> list[Case]:
    """The short simulations, and as many cases from each file of tests in turn as the budget allows."""
    by_file = defaultdict(list)
    for case in cases:
        if not case.source.startswith(SIMULATED) and case.size < QUICK_BYTES / 100:
            by_file[case.source.split("::")[0]].append(case)
    in_turn = [case for turn in zip_longest(*by_file.values()) for case in turn if case]
    totals = accumulate(case.size for case in in_turn)
    short = [case for case in cases if case.source.startswith(f"{SIMULATED}short")]
    return short + [case for case, total in zip(in_turn, totals) if total <= QUICK_BYTES]


def count_differences(old: Program, new: Program, works: Sequence[Case | str], jobs: int) -> int:
    differences = 0
    with ThreadPoolExecutor(jobs) as pool:
        for work, same in zip(works, pool.map(lambda one: old.outcome(one) == new.outcome(one), works)):
            if same:
                continue
            differences += 1
            print("DIFFERS:", f"{work.key} {work.source}" if isinstance(work, Case) else work, flush=True)
            if differences <= MOST_EXPLAINED:
                print(first_difference(old.output(work), new.output(work)), flush=True)
    print(f"{old.path.name}: {differences} of {len(works)} differ")
    return differences


def compare(corpus: Corpus, options: argparse.Namespace, scratch: Path) -> int:
    cases = corpus.cases() if options.full else quick_set(corpus.cases())
    cases = sorted((case for case in cases if options.only in f"{case.key} {case.source}"),
                   key=lambda case: -case.size)
    if not cases:
        sys.exit(f"{corpus.folder} has no such case. Run `freeze` first.")
    works: dict[str, Sequence[Case | str]] = {"harborline": cases}
    if options.faults:
        seeds = FULL_SEEDS if options.full else QUICK_SEEDS
        works["fault-simulator"] = [f"--seeds {seeds} {mode}" for mode in FAULTS]
    differences = 0
    for name, work in works.items():
        builds = (options.old, options.new)
        old, new = (Program(build / name, corpus, scratch, options.without) for build in builds)
        differences += count_differences(old, new, work, options.jobs)
    return int(differences > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("freeze", "compare"))
    parser.add_argument("--corpus", type=Path, default=ROOT / "build" / "corpus")
    parser.add_argument("--old", type=Path, required=True, help="the build folder from before the change")
    parser.add_argument("--new", type=Path, default=ROOT / "build", help="the build folder with the change")
    parser.add_argument("--full", action="store_true", help="every case, and not only the quick set")
    parser.add_argument("--only", default="", help="cases whose key or source has this text")
    parser.add_argument("--faults", action="store_true", help="compare the fault simulators too")
    parser.add_argument("--without", action="append", default=[], help="a field of the logs to ignore")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    corpus = Corpus(options.corpus.resolve())
    corpus.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=corpus.folder) as scratch:
        if options.command == "freeze":
            return freeze(corpus, options.old.resolve() / "harborline", options.jobs, Path(scratch))
        return compare(corpus, options, Path(scratch))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Plants each bug of planted-bugs.toml in a scratch copy, and prints how the fault simulator finds it.

A bug that the simulator is known to miss names the `test` program that must find it.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent


def planted(source: str, right: str, wrong: str) -> str:
    """Line breaks may differ, so that reformatting the service doesn't outdate a bug."""
    changed, count = re.subn(r"\s*".join(map(re.escape, right.split())), lambda _: wrong, source)
    if count != 1:
        sys.exit(f"planted-bugs.toml: {right!r} is in its file {count} times, not once")
    return changed


def build(copy: Path, jobs: int, program: str = "fault-simulator") -> Path:
    command = ["ninja", "-C", str(copy / "build"), f"-j{jobs}", program]
    built = subprocess.run(command, capture_output=True, text=True)
    if built.returncode != 0:
        sys.exit(built.stdout + built.stderr)
    return copy / "build" / program


def first_failure(simulator: Path, first: int, seeds: int, jobs: int) -> tuple[int, str] | None:
    options = [f"--seed={first}", f"--seeds={seeds}", f"--jobs={jobs}", "--most-failures=1"]
    run = subprocess.run([str(simulator), *options], capture_output=True, text=True)
    failures = re.findall(r"^seed (\d+) fails.*?: (.*)", run.stdout, re.MULTILINE)
    return min(((int(seed), why) for seed, why in failures), default=None)


def failed_tests(program: Path) -> set[str]:
    run = subprocess.run([str(program)], capture_output=True, text=True)
    return set(re.findall(r"^\[  FAILED  \] (\S+\.[\w/]+)", run.stdout, re.MULTILINE))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20_000, help="give up on a bug after this many")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", nargs="+", default=[""], help="only bugs with any of these in their names")
    arguments = parser.parse_args()
    listed = tomllib.loads((HERE / "planted-bugs.toml").read_text())
    bugs = {name: bug for part in arguments.only for name, bug in listed.items() if part in name}
    sources = {
        name: planted((ROOT / bug["file"]).read_text(), bug["right"], bug["wrong"])
        for name, bug in bugs.items()
    }

    missed = 0
    failing: dict[str, set[str]] = {}  # With no bug planted.
    with tempfile.TemporaryDirectory() as scratch:
        copy = Path(scratch) / "harborline"
        left_out = [".git", *(folder.name for folder in ROOT.glob("build*"))]
        shutil.copytree(ROOT, copy, ignore=lambda at, _: left_out if Path(at) == ROOT else [])
        subprocess.run(["cmake", "-B", "build", "-GNinja"], cwd=copy, check=True, capture_output=True)
        sound = Path(shutil.copy(build(copy, arguments.jobs), scratch))
        for name, source in sources.items():
            path = copy / bugs[name]["file"]
            original = path.read_text()
            if test := bugs[name].get("test"):
                if test not in failing:
                    failing[test] = failed_tests(build(copy, arguments.jobs, test))
                path.write_text(source)
                finders = failed_tests(build(copy, arguments.jobs, test)) - failing[test]
                verdict = f"by {test}, in place of the simulator: {min(finders)}" if finders else None
            else:
                path.write_text(source)
                failure = first_failure(build(copy, arguments.jobs), 0, arguments.seeds, arguments.jobs)
                if failure and first_failure(sound, failure[0], 1, 1):
                    sys.exit(f"seed {failure[0]} fails with no bug planted: mend that first")
                verdict = failure and f"seed {failure[0]}: {failure[1]}"
            path.write_text(original)
            print(f"{name}\n    {verdict or 'NOT FOUND'}", flush=True)
            missed += not verdict
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
